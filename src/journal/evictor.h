#pragma once

#include "journal/log_table.h"
#include "journal/segment_pool.h"

namespace walwitness::journal {

/// Returns the logs to release so that whole segments become free: the one with the most bytes in
/// segments that only `expendable_log_ids` pin, and those that share its segments. Performs no I/O.
std::vector<LogId> choose_logs_to_evict(const Catalog& catalog,
                                        const std::vector<LogId>& expendable_log_ids);

/// Asks for the release of expendable logs before appends would have to wait for compaction, which
/// copies several bytes for each that it frees when the segments are mostly live.
class Evictor {
 public:
  Evictor(Context& context, const SegmentPool& pool, LogTable& logs)
      : context_(context), pool_(pool), logs_(logs) {}

  void run_maintenance();
  /// Returns true if the next shortage of segments will be met by an eviction.
  bool can_evict() const;

 private:
  Context& context_;
  const SegmentPool& pool_;
  LogTable& logs_;
  TimePoint next_time_;
  bool has_failed_search_ = false;
};

}  // namespace walwitness::journal
