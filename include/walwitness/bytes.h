#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace walwitness {

/// An immutable, reference-counted byte range. Copying and slicing share the memory.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const char> data, size_t size) : data_(std::move(data)), size_(size) {}
  explicit Bytes(std::string text);

  const char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }

  /// Returns up to `size` bytes from `offset`. Requires offset <= size().
  Bytes slice(size_t offset, size_t size = std::string_view::npos) const;

  /// Requires size <= size().
  void remove_prefix(size_t size) {
    const char* remainder = data() + size;
    data_ = std::shared_ptr<const char>(std::move(data_), remainder);
    size_ -= size;
  }

  /// Appends `next` without copying if it directly follows this range in the same allocation.
  /// Returns false, with no change, otherwise.
  bool try_extend(const Bytes& next);

 private:
  std::shared_ptr<const char> data_;
  size_t size_ = 0;
};

/// Uninitialized, reference-counted memory. Aligned for direct I/O if size() >= kAlignment.
class Buffer {
 public:
  static constexpr size_t kAlignment = 4096;

  Buffer() = default;
  explicit Buffer(size_t size);
  /// Returns a buffer in transparent huge pages, if the kernel provides them, so that a direct
  /// transfer has few physical segments. It occupies a multiple of 2 MiB.
  static Buffer allocate_huge_pages(size_t size);

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }

  /// Returns a view that shares ownership. The caller must not modify that range afterwards.
  Bytes share(size_t offset, size_t size) const;

  /// Returns true if no Bytes or other Buffer refers to the memory. The caller may then overwrite
  /// it, also if another thread released the last Bytes.
  bool is_unique() const;

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

}  // namespace walwitness
