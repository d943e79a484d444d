#pragma once

#include <deque>

#include "walwitness/bytes.h"

namespace walwitness {

/// A queue of bytes, as shared slices. Adjacent slices are merged.
class ByteQueue {
 public:
  void append(Bytes data);
  /// Packs small inputs into one buffer, which is reused once its bytes are sent.
  void append_copy(std::string_view data);
  /// Requires size <= get_size().
  void remove_prefix(size_t size);

  /// No part is empty.
  const std::deque<Bytes>& get_parts() const { return parts_; }
  size_t get_size() const { return size_; }

 private:
  std::deque<Bytes> parts_;
  size_t size_ = 0;
  Buffer copy_buffer_;
  size_t copy_offset_ = 0;
};

}  // namespace walwitness
