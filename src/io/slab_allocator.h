#pragma once

#include <span>

#include "walwitness/event_loop.h"

namespace walwitness {

/// Provides the memory for one connection's byte stream. Consecutive ranges share a slab, so that
/// Bytes::try_extend merges them. The slab size follows the traffic, and an idle connection keeps
/// at most kMinSlabBytes.
class SlabAllocator {
 public:
  static constexpr size_t kMinSlabBytes = 2 * kKiB;
  static constexpr size_t kMaxSlabBytes = 512 * kKiB;

  /// Must precede `reserve`. nullptr detaches the allocator while its connection moves.
  void set_loop(EventLoop* loop);

  /// Returns writable memory of at least `min_size` bytes, valid during this loop iteration.
  std::span<char> reserve(size_t min_size = kMinSlabBytes / 4);
  /// Like `reserve`, but returns at most `max_size` bytes, whose pages are present. A page fault
  /// inside a system call takes the process's mmap lock; see journal/outage-latency.md.
  std::span<char> reserve_present(size_t max_size);
  /// Returns the first `size` bytes of the last reservation.
  Bytes commit(size_t size);

 private:
  void start_period();
  void shrink_slab();

  EventLoop* loop_ = nullptr;
  std::unique_ptr<Timer> shrink_timer_;
  Buffer slab_;
  size_t offset_ = 0;
  /// The pages of slab_ below this offset have been written.
  size_t present_bytes_ = 0;
  size_t target_size_ = kMinSlabBytes;
  /// A period ends when target_size_ bytes were committed.
  TimePoint period_start_;
  size_t period_bytes_ = 0;
};

}  // namespace walwitness
