#pragma once

#include <deque>
#include <string_view>

#include "replication/log_queue.h"
#include "replication/record_format.h"

namespace walwitness {

/// Encodes records into shared slabs, with no allocation per record. Slabs grow with the traffic
/// and are reused once nothing refers to them.
class RecordBuffer {
 public:
  explicit RecordBuffer(Lsn start_lsn) : queue_(start_lsn), end_lsn_(start_lsn) {}

  Lsn get_start_lsn() const { return queue_.get_start_lsn(); }
  /// Counts an open block as uncompressed, so it can fall in close_block.
  Lsn get_end_lsn() const {
    return end_lsn_ + (has_open_block() ? get_max_record_size(block_.get_max_size()) : 0);
  }
  bool has_open_block() const { return block_.get_payload_count() > 0; }

  /// Returns the record's position; see LogWriter::append. With `may_join_block`, the record can
  /// stay out of the queue until close_block. Requires payload.size() <= kMaxRecordBytes.
  Lsn append_record(std::string_view payload, Compression compression, bool may_join_block);
  void close_block();
  /// Returns the records that the caller has not released, up to the open block.
  LogQueue& get_queue();
  /// Frees the slabs if no record was appended since the previous call.
  void free_idle_slabs();

 private:
  /// `encode` writes at most `max_size` bytes to its argument, and returns their number.
  template <typename Encode>
  void add_record(size_t max_size, Encode encode);
  void start_slab(size_t min_size);

  LogQueue queue_;
  Lsn end_lsn_;
  Lsn idle_check_lsn_;
  Buffer slab_;
  size_t slab_offset_ = 0;
  /// Full slabs of the largest size, oldest first.
  std::deque<Buffer> full_slabs_;
  BlockEncoder block_;
  BlockCodec codec_ = BlockCodec::kLz4;
  /// After a block that did not shrink, no other begins below this position.
  Lsn next_block_lsn_;
  uint64_t backoff_bytes_ = 0;
};

}  // namespace walwitness
