#include "tools/proxy/delay_queue.h"

#include <algorithm>

namespace walwitness::proxy {
namespace {

constexpr size_t kBlockBytes = sizeof(BlockPool::Block);
constexpr size_t kMaxFreeBlockCount = 256;

}  // namespace

std::unique_ptr<BlockPool::Block> BlockPool::acquire_block() {
  if (free_blocks_.empty()) return std::make_unique_for_overwrite<Block>();
  auto block = std::move(free_blocks_.back());
  free_blocks_.pop_back();
  return block;
}

void BlockPool::release_block(std::unique_ptr<Block> block) {
  if (free_blocks_.size() < kMaxFreeBlockCount) free_blocks_.push_back(std::move(block));
}

std::span<char> DelayQueue::reserve_bytes() {
  const size_t block_count = end_offset_ / kBlockBytes - begin_offset_ / kBlockBytes + 1;
  if (blocks_.size() < block_count) blocks_.push_back(pool_.acquire_block());
  return std::span(*blocks_.back()).subspan(end_offset_ % kBlockBytes);
}

void DelayQueue::commit_bytes(size_t byte_count, Clock::time_point due_time) {
  end_offset_ += byte_count;
  if (byte_count > 0) ranges_.push_back({end_offset_, due_time});
  release_if_empty();
}

std::span<const char> DelayQueue::get_due_bytes(Clock::time_point now) const {
  const size_t block_offset = begin_offset_ % kBlockBytes;
  size_t byte_count = 0;
  for (const Range& range : ranges_) {
    if (range.due_time > now || byte_count == kBlockBytes - block_offset) break;
    byte_count = std::min(range.end_offset - begin_offset_, kBlockBytes - block_offset);
  }
  if (byte_count == 0) return {};
  return std::span(*blocks_.front()).subspan(block_offset, byte_count);
}

void DelayQueue::consume_bytes(size_t byte_count) {
  begin_offset_ += byte_count;
  while (!ranges_.empty() && ranges_.front().end_offset <= begin_offset_) ranges_.pop_front();
  if (byte_count > 0 && begin_offset_ % kBlockBytes == 0) {
    pool_.release_block(std::move(blocks_.front()));
    blocks_.pop_front();
  }
  release_if_empty();
}

std::optional<Clock::time_point> DelayQueue::get_next_due_time() const {
  if (ranges_.empty()) return std::nullopt;
  return ranges_.front().due_time;
}

void DelayQueue::release_if_empty() {
  if (!ranges_.empty()) return;
  for (auto& block : blocks_) pool_.release_block(std::move(block));
  blocks_.clear();
  begin_offset_ = end_offset_ = 0;
}

}  // namespace walwitness::proxy
