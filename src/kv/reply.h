#pragma once

#include <string>
#include <string_view>

#include "walwitness/types.h"

namespace walwitness::kv {

/// Builds a reply in the Redis protocol, version 2.
class Reply {
 public:
  /// A value that would make the reply exceed this size is replaced by an error.
  static constexpr size_t kMaxBytes = 512 * kMiB;

  Reply& add_status(std::string_view status);
  /// Control characters in `message` are replaced, since it can quote a client's text.
  Reply& add_error(std::string_view message);
  Reply& add_integer(int64_t value);
  Reply& add_string(std::string_view value);
  Reply& add_null();
  /// The next `element_count` values are the array's elements.
  Reply& add_array(size_t element_count);

  std::string_view get_text() const { return text_; }

 private:
  Reply& add_line(char prefix, std::string_view content);

  std::string text_;
};

}  // namespace walwitness::kv
