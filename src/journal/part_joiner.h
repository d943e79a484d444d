#pragma once

#include <span>
#include <string>

#include "walwitness/bytes.h"

namespace walwitness::journal {

/// Divides the concatenation of `parts` into payloads, and copies only those that span parts.
class PartJoiner {
 public:
  explicit PartJoiner(std::span<const Bytes> parts) : parts_(parts) {}

  /// Returns the next `size` bytes, which must exist. They are valid until the next call.
  std::string_view take_bytes(size_t size) {
    for (joined_.clear(); joined_.size() + rest_.size() < size; parts_ = parts_.subspan(1)) {
      joined_ += rest_;
      rest_ = parts_.front().view();
    }
    const std::string_view last_bytes = rest_.substr(0, size - joined_.size());
    rest_.remove_prefix(last_bytes.size());
    if (joined_.empty()) return last_bytes;
    return joined_ += last_bytes;
  }

 private:
  std::span<const Bytes> parts_;
  /// What remains of the part before parts_.
  std::string_view rest_;
  std::string joined_;
};

}  // namespace walwitness::journal
