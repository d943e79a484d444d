#pragma once

#include <deque>

#include "journal/format.h"
#include "walwitness/file_system.h"

namespace walwitness::journal {

/// What the catalog needs to know about a durable batch.
struct DurableBatch {
  SegmentId segment_id = kNoSegment;
  BatchHeader header;
  std::vector<Entry> entries;
  /// The payloads of the metadata parts, concatenated.
  std::string metadata;
  /// The size of the other payloads before compression.
  uint64_t log_bytes = 0;
  /// When the first of its mutations was queued, and when it became durable.
  TimePoint queue_time;
  TimePoint durable_time;
};

/// A batch that lacks only its location and sequence.
struct SealedBatch {
  DurableBatch batch;
  Bytes blocks;
  /// The start of `blocks`.
  char* header_target = nullptr;
};

/// Adjacent batches of one segment.
struct SegmentWrite {
  SegmentId segment_id = kNoSegment;
  std::shared_ptr<File> file;
  uint64_t offset = 0;
  std::vector<Bytes> parts;
};

/// The batches of all lanes that are not durable yet, in sequence order. They are written in
/// groups, one at a time, because a device completes one large durable write much sooner than
/// several small ones; see journal/lanes.md. Performs no I/O. Not thread-safe.
class WriteQueue {
 public:
  /// Adds the batch with the next sequence.
  void add_batch(std::shared_ptr<File> file, DurableBatch batch, Bytes blocks) {
    batches_.push_back({std::move(file), std::move(batch), std::move(blocks)});
  }

  bool is_writing() const { return group_size_ > 0; }
  /// Makes all batches the group. Returns no write if there is none, or a group is being written.
  std::vector<SegmentWrite> start_group();
  /// Moves the group's batches to `durable_batches`.
  void finish_group(TimePoint now, std::vector<DurableBatch>& durable_batches);

 private:
  struct QueuedBatch {
    std::shared_ptr<File> file;
    DurableBatch batch;
    Bytes blocks;
  };

  std::deque<QueuedBatch> batches_;
  size_t group_size_ = 0;
};

}  // namespace walwitness::journal
