#include "client/record_buffer.h"

#include <algorithm>
#include <bit>

#include "replication/record_format.h"

namespace walwitness {
namespace {

constexpr size_t kMinSlabBytes = 2 * kKiB;
constexpr size_t kMaxSlabBytes = 256 * kKiB;
constexpr size_t kMaxFullSlabCount = 8;

}  // namespace

void RecordBuffer::append_record(std::string_view payload, Compression compression) {
  const size_t max_size = get_max_record_size(payload.size());
  if (max_size > kMaxSlabBytes) {
    const Buffer buffer(max_size);
    const size_t size = encode_log_record(end_lsn_, payload, compression, buffer.data());
    get_queue().append(buffer.share(0, size));
    end_lsn_ += size;
    return;
  }
  if (slab_.size() - slab_offset_ < max_size) start_slab(max_size);
  const size_t size =
      encode_log_record(end_lsn_, payload, compression, slab_.data() + slab_offset_);
  slab_offset_ += size;
  end_lsn_ += size;
}

LogQueue& RecordBuffer::get_queue() {
  if (const size_t size = end_lsn_ - queue_.get_end_lsn(); size > 0) {
    queue_.append(slab_.share(slab_offset_ - size, size));
  }
  return queue_;
}

void RecordBuffer::free_idle_slabs() {
  if (std::exchange(idle_check_lsn_, end_lsn_) != end_lsn_) return;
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
