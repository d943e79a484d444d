#pragma once

#include <map>

#include "journal/extent.h"

namespace walwitness::journal {

/// Keeps in memory what recently compacted logs append, since compaction is likely to need that
/// too. In a shared segment those bytes are scattered, and would take one read for each batch.
class LaggingLogCache {
 public:
  explicit LaggingLogCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// Starts or continues to cache the log's appends.
  void record_compaction(LogId log_id, TimePoint time);
  /// Takes every durable entry in order, with the segment that holds its payload.
  void apply_entry(const Entry& entry, SegmentId segment_id, std::string_view payload);
  /// Removes and returns a prefix of `source`, or nothing if its first byte is not cached.
  Bytes take_bytes(LogId log_id, const Extent& source);
  /// Forgets the logs that were not compacted since `time`.
  void expire(TimePoint time);

  uint64_t get_cached_bytes() const { return cached_bytes_; }

 private:
  /// Consecutive bytes of a log, from one segment.
  struct Chunk {
    SegmentId segment_id = kNoSegment;
    Buffer buffer;
    uint64_t size = 0;
  };
  struct Log {
    TimePoint compaction_time;
    /// By the LSN of their first byte.
    std::map<Lsn, Chunk> chunks;
  };

  void append_payload(Log& log, Lsn lsn, SegmentId segment_id, std::string_view payload);
  /// Removes the chunks that end at or below `lsn`.
  void release_chunks(Log& log, Lsn lsn);

  const uint64_t capacity_bytes_;
  std::map<LogId, Log> logs_;
  uint64_t cached_bytes_ = 0;
};

}  // namespace walwitness::journal
