#include "io/byte_queue.h"

#include <algorithm>
#include <cstring>

#include "walwitness/types.h"

namespace walwitness {
namespace {

constexpr size_t kMinCopyBufferBytes = 512;
constexpr size_t kMaxCopyBufferBytes = 32 * kKiB;

}  // namespace

void ByteQueue::append(Bytes data) {
  if (data.empty()) return;
  size_ += data.size();
  if (parts_.empty() || !parts_.back().try_extend(data)) parts_.push_back(std::move(data));
}

void ByteQueue::append_copy(std::string_view data) {
  if (data.empty()) return;
  if (data.size() > kMaxCopyBufferBytes) return append(Bytes(std::string(data)));
  if (parts_.empty()) copy_offset_ = 0;
  if (data.size() > copy_buffer_.size() - copy_offset_) {
    copy_buffer_ = Buffer(std::clamp(2 * std::max(data.size(), copy_buffer_.size()),
                                     kMinCopyBufferBytes, kMaxCopyBufferBytes));
    copy_offset_ = 0;
  }
  std::memcpy(copy_buffer_.data() + copy_offset_, data.data(), data.size());
  append(copy_buffer_.share(copy_offset_, data.size()));
  copy_offset_ += data.size();
}

void ByteQueue::remove_prefix(size_t size) {
  size_ -= size;
  while (size > 0 && size >= parts_.front().size()) {
    size -= parts_.front().size();
    parts_.pop_front();
  }
  if (size > 0) parts_.front().remove_prefix(size);
}

}  // namespace walwitness
