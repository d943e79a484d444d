#include "io/slab_allocator.h"

#include <algorithm>

namespace walwitness {
namespace {

/// The slab grows after a shorter period than this.
constexpr Duration kGrowthPeriod = std::chrono::milliseconds(100);
/// The slab is released, and the next one is smaller, if a period lasts this long.
constexpr Duration kShrinkPeriod = std::chrono::seconds(1);
constexpr size_t kPageBytes = 4 * kKiB;

}  // namespace

void SlabAllocator::set_loop(EventLoop* loop) {
  loop_ = loop;
  shrink_timer_ = loop ? loop->create_timer([this] { shrink_slab(); }) : nullptr;
  if (loop) start_period();
}

std::span<char> SlabAllocator::reserve(size_t min_size) {
  if (period_bytes_ >= target_size_) {
    if (loop_->get_time() - period_start_ < kGrowthPeriod) {
      target_size_ = std::min(4 * target_size_, kMaxSlabBytes);
    }
    start_period();
  }
  if (slab_.is_unique()) offset_ = slab_.size() < target_size_ ? slab_.size() : 0;
  if (slab_.size() - offset_ < min_size) {
    slab_ = Buffer(std::max(target_size_, min_size));
    offset_ = present_bytes_ = 0;
    if (slab_.size() > kMinSlabBytes) shrink_timer_->start(kShrinkPeriod);
  }
  return {slab_.data() + offset_, slab_.size() - offset_};
}

std::span<char> SlabAllocator::reserve_present(size_t max_size) {
  const std::span<char> memory = reserve();
  const size_t size = std::min(memory.size(), max_size);
  for (present_bytes_ = std::max(present_bytes_, offset_); present_bytes_ < offset_ + size;
       present_bytes_ = (present_bytes_ / kPageBytes + 1) * kPageBytes) {
    slab_.data()[present_bytes_] = 0;
  }
  return memory.first(size);
}

Bytes SlabAllocator::commit(size_t size) {
  period_bytes_ += size;
  offset_ += size;
  return slab_.share(offset_ - size, size);
}

void SlabAllocator::start_period() {
  period_start_ = loop_->get_time();
  period_bytes_ = 0;
  if (std::max(target_size_, slab_.size()) > kMinSlabBytes) shrink_timer_->start(kShrinkPeriod);
}

void SlabAllocator::shrink_slab() {
  slab_ = {};
  offset_ = 0;
  target_size_ = std::max(target_size_ / 4, kMinSlabBytes);
  start_period();
}

}  // namespace walwitness
