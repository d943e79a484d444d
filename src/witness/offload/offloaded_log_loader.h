#pragma once

#include "protocol/messages.h"
#include "witness/stream/stream_context.h"

namespace walwitness {

/// Carries out a Synchronize with should_load_offloaded_log, after the loss of the primary and its
/// witnesses. Lists the stream's objects, verifies their log from request.start_lsn on, and makes
/// the last record boundary the end of the witness's log. That log never counts as complete. The
/// stream must have promised request.term and installed request.base, both durably.
class OffloadedLogLoader {
 public:
  OffloadedLogLoader(StreamContext context, Synchronize request);

  Term get_term() const { return request_.term; }
  bool is_complete() const { return result_ && *result_; }
  /// Returns the progress. Fails with kLogNotRetained only if the store has no further record.
  Result<SynchronizeResponse> get_response() const;

 private:
  void list_objects();
  void check_listing(std::vector<ObjectId> objects);
  void start_scan(const std::vector<ObjectId>& objects);
  void scan_log();
  void add_record_end(Lsn end_lsn);
  void end_log();

  StreamContext context_;
  const Synchronize request_;
  std::unique_ptr<RecordScanner> scanner_;
  Lsn scanned_lsn_;
  /// The start of the scan, and the last record boundary in each cell of the objects' grid.
  std::vector<Lsn> record_end_lsns_;
  std::optional<Status> result_;
  /// Repeats a failed request to the store, until the controller stops waiting.
  std::unique_ptr<Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
