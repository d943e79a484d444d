#pragma once

#include "protocol/archive_messages.h"
#include "witness/stream_context.h"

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
  void enforce_cap(Lsn commit_lsn, uint64_t cap_bytes);
  /// Stops needing the missing range that contains `lsn`, which no source can supply.
  void skip_missing_log(Lsn lsn);

 private:
  void apply_progress(const ArchiveState& report);

  StreamContext context_;
  ArchiveState& state_;
  Lifetime lifetime_;
};

}  // namespace walwitness
