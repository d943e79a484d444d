#include "client/record_buffer.h"

#include <algorithm>
#include <bit>

namespace walwitness {
namespace {

constexpr size_t kMinSlabBytes = 2 * kKiB;
constexpr size_t kMaxSlabBytes = 256 * kKiB;
constexpr size_t kMaxFullSlabCount = 8;
/// LZ4 refers back no further, so a larger block would shrink no better.
constexpr size_t kTargetBlockBytes = 64 * kKiB;
/// Incompressible log is tried again after at most this many bytes.
constexpr uint64_t kMaxBackoffBytes = 8 * kMiB;

}  // namespace

template <typename Encode>
void RecordBuffer::add_record(size_t max_size, Encode encode) {
  if (max_size > kMaxSlabBytes) {
    const Buffer buffer(max_size);
    const size_t size = encode(buffer.data());
    get_queue().append(buffer.share(0, size));
    end_lsn_ += size;
    return;
  }
  if (slab_.size() - slab_offset_ < max_size) start_slab(max_size);
  const size_t size = encode(slab_.data() + slab_offset_);
  slab_offset_ += size;
  end_lsn_ += size;
}

Lsn RecordBuffer::append_record(std::string_view payload, Compression compression,
                                bool may_join_block) {
  may_join_block &= compression != Compression::kNone && payload.size() <= kMaxBlockBytes;
  if (!may_join_block || block_.get_max_size() + payload.size() > kTargetBlockBytes) close_block();
  if (may_join_block && end_lsn_ >= next_block_lsn_) {
    codec_ = compression == Compression::kZstd ? BlockCodec::kZstd : BlockCodec::kLz4;
    block_.add_payload(payload);
    return get_payload_position(end_lsn_, block_.get_payload_count() - 1);
  }
  add_record(get_max_record_size(payload.size()), [&](char* target) {
    return encode_log_record(end_lsn_, payload, compression, target);
  });
  return end_lsn_;
}

void RecordBuffer::close_block() {
  if (!has_open_block()) return;
  const Lsn begin_lsn = end_lsn_;
  const size_t max_size = get_max_record_size(block_.get_max_size());
  add_record(max_size,
             [&](char* target) { return encode_block_record(begin_lsn, block_, codec_, target); });
  const bool has_shrunk = end_lsn_ - begin_lsn <= max_size - max_size / 8;
  backoff_bytes_ =
      has_shrunk ? 0 : std::min(2 * std::max<uint64_t>(backoff_bytes_, max_size), kMaxBackoffBytes);
  next_block_lsn_ = end_lsn_ + backoff_bytes_;
}

LogQueue& RecordBuffer::get_queue() {
  if (const size_t size = end_lsn_ - queue_.get_end_lsn(); size > 0) {
    queue_.append(slab_.share(slab_offset_ - size, size));
  }
  return queue_;
}

void RecordBuffer::free_idle_slabs() {
  if (std::exchange(idle_check_lsn_, end_lsn_) != end_lsn_ || has_open_block()) return;
  block_.free_buffers();
  get_queue();
  slab_ = {};
  slab_offset_ = 0;
  full_slabs_.clear();
}

void RecordBuffer::start_slab(size_t min_size) {
  get_queue();
  const size_t size =
      std::clamp(std::max(2 * slab_.size(), std::bit_ceil(min_size)), kMinSlabBytes, kMaxSlabBytes);
  if (slab_.size() == kMaxSlabBytes) full_slabs_.push_back(std::move(slab_));
  const bool is_reusable = !full_slabs_.empty() && full_slabs_.front().is_unique();
  slab_ = is_reusable ? std::move(full_slabs_.front()) : Buffer(size);
  if (is_reusable || full_slabs_.size() > kMaxFullSlabCount) full_slabs_.pop_front();
  slab_offset_ = 0;
}

}  // namespace walwitness
