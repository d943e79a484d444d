#pragma once

#include <array>
#include <chrono>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace walwitness::proxy {

using Clock = std::chrono::steady_clock;

/// Recycles the buffers of one thread's queues, so that forwarding causes no page faults.
class BlockPool {
 public:
  using Block = std::array<char, 256 * 1024>;

  std::unique_ptr<Block> acquire_block();
  void release_block(std::unique_ptr<Block> block);

 private:
  std::vector<std::unique_ptr<Block>> free_blocks_;
};

/// A FIFO of bytes, each with a time before which it cannot be removed. Bytes are never reordered:
/// a range also waits for all earlier ranges.
class DelayQueue {
 public:
  explicit DelayQueue(BlockPool& pool) : pool_(pool) {}

  /// Returns non-empty space to fill. commit_bytes must follow, with 0 if nothing was written.
  std::span<char> reserve_bytes();
  void commit_bytes(size_t byte_count, Clock::time_point due_time);

  /// Returns a prefix of the bytes that are due at `now`. It is empty only if none are.
  std::span<const char> get_due_bytes(Clock::time_point now) const;
  void consume_bytes(size_t byte_count);

  /// Returns nullopt if the queue is empty.
  std::optional<Clock::time_point> get_next_due_time() const;
  size_t get_queued_bytes() const { return end_offset_ - begin_offset_; }

 private:
  struct Range {
    uint64_t end_offset;
    Clock::time_point due_time;
  };

  void release_if_empty();

  BlockPool& pool_;
  std::deque<std::unique_ptr<BlockPool::Block>> blocks_;
  std::deque<Range> ranges_;
  /// Both count bytes since the queue was last empty.
  uint64_t begin_offset_ = 0;
  uint64_t end_offset_ = 0;
};

}  // namespace walwitness::proxy
