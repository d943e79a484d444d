#pragma once

#include "protocol/archive_messages.h"
#include "witness/retention/host_cap.h"
#include "witness/stream/stream_context.h"

namespace walwitness {

/// Keeps the log that the database has not archived, up to the stream's cap. Unlike a replica, the
/// archive never makes commits wait.
class ArchiveRetention {
 public:
  explicit ArchiveRetention(StreamContext context)
      : context_(context), state_(context.metadata.archive) {}

  /// Returns the first position to keep or backfill, or kMaxLsn.
  Lsn get_needed_lsn() const { return state_.archived_lsn ? state_.retained_lsn : kMaxLsn; }
  void apply_update(const UpdateArchive& request, Callback<EmptyResponse> on_done);
  void enforce_cap(Lsn commit_lsn, const StreamLimits& limits);
  /// Stops needing the log at `lsn`, which no source can supply. A source can have the rest of the
  /// missing range, so that is skipped too only if `error` has lasted for the backfill's timeout.
  void skip_missing_log(Lsn lsn, const Error& error);

 private:
  void apply_progress(const ArchiveState& report);

  StreamContext context_;
  ArchiveState& state_;
  Lifetime lifetime_;
};

}  // namespace walwitness
