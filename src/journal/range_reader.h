#pragma once

#include "journal/block_cache.h"
#include "journal/index_cache.h"
#include "journal/raw_read.h"

namespace walwitness::journal {

struct ReadRequest {
  LogRange range;
  uint32_t cursor = 0;
  /// The cursor's last read ended here, so the following bytes are read ahead.
  bool is_sequential = false;
  bool is_read_ahead = false;
  ReadPriority priority = ReadPriority::kBackground;
  /// See RetainedLog::set_read_priority. The default is the log of `range`.
  std::optional<LogId> target_log_id;
  /// The catalog must have this batch.
  uint64_t sequence = 0;
};

/// Reads ranges of logs.
class RangeReader {
 public:
  RangeReader(Context& context, IndexCache& index_cache, BlockCache& block_cache, IoBudget& budget)
      : context_(context), index_cache_(index_cache), block_cache_(block_cache), budget_(budget) {}

  /// Reads a prefix of the range. May call `on_done` at once.
  void read_range(const ReadRequest& request, Callback<RawRead> on_done);
  /// Forgets the readers that were not active since the previous call.
  void age_demand();

 private:
  /// The logs that were recently read from one segment.
  struct Demand {
    std::set<LogId> log_ids;
    uint64_t byte_count = 0;
    double density = 0;
  };

  void read_extent(const ReadRequest& request, const Extent& extent, Callback<RawRead> on_done);
  double record_demand(const ReadRequest& request, const Segment& segment);
  void read_ahead(const ReadRequest& request, Lsn begin_lsn);

  Context& context_;
  IndexCache& index_cache_;
  BlockCache& block_cache_;
  IoBudget& budget_;
  std::map<SegmentId, Demand> demands_;
  std::map<SegmentId, Demand> previous_demands_;
};

}  // namespace walwitness::journal
