#include "walwitness/bytes.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "base/check.h"

namespace walwitness {

Bytes::Bytes(std::string text) : size_(text.size()) {
  auto owner = std::make_shared<std::string>(std::move(text));
  const char* data = owner->data();
  data_ = std::shared_ptr<const char>(owner, data);
}

Bytes Bytes::slice(size_t offset, size_t size) const {
  CHECK(offset <= size_, "offset={} exceeds size={}", offset, size_);
  return {std::shared_ptr<const char>(data_, data() + offset), std::min(size, size_ - offset)};
}

bool Bytes::try_extend(const Bytes& next) {
  const bool has_same_owner = !data_.owner_before(next.data_) && !next.data_.owner_before(data_);
  if (!has_same_owner || data() + size_ != next.data()) return false;
  size_ += next.size_;
  return true;
}

Buffer::Buffer(size_t size) : size_(size) {
  void* memory = nullptr;
  const size_t alignment = size >= kAlignment ? kAlignment : alignof(std::max_align_t);
  CHECK(posix_memalign(&memory, alignment, size) == 0, "cannot allocate size={} bytes", size);
  data_.reset(static_cast<char*>(memory), std::free);
}

Buffer Buffer::allocate_huge_pages(size_t size) {
  constexpr size_t kHugePageBytes = size_t{2} << 20;
  // A new mapping, because malloc can return memory that already consists of small pages.
  const size_t used_bytes = (size + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  const size_t mapped_bytes = used_bytes + kHugePageBytes;
  void* mapping =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(mapping != MAP_FAILED, "cannot map size={} bytes", mapped_bytes);
  void* memory = mapping;
  size_t available_bytes = mapped_bytes;
  std::align(kHugePageBytes, used_bytes, memory, available_bytes);
  madvise(memory, used_bytes, MADV_HUGEPAGE);
  Buffer buffer;
  buffer.size_ = size;
  buffer.data_.reset(static_cast<char*>(memory), [=](char*) { munmap(mapping, mapped_bytes); });
  return buffer;
}

Bytes Buffer::share(size_t offset, size_t size) const {
  CHECK(offset + size <= size_, "offset={} + size={} exceeds the buffer size={}", offset, size,
        size_);
  return {std::shared_ptr<const char>(data_, data() + offset), size};
}

bool Buffer::is_unique() const {
  // use_count is a relaxed load, so it does not order the caller's writes after the last reads.
  if (data_.use_count() != 1) return false;
#ifdef __SANITIZE_THREAD__
  // ThreadSanitizer does not model fences. Releasing a reference is an acquire operation too.
  std::shared_ptr<char>(data_).reset();
#else
  std::atomic_thread_fence(std::memory_order_acquire);
#endif
  return true;
}

}  // namespace walwitness
