#pragma once

#include <string>
#include <string_view>

#include "walwitness/types.h"

namespace walwitness::kv {

/// The version of the Redis protocol, which a client selects with HELLO.
enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

/// Builds a reply in the Redis protocol. Statuses and errors are the same in both versions.
class Reply {
 public:
  explicit Reply(Protocol protocol = Protocol::kResp2) : protocol_(protocol) {}
  /// Returns a reply that stays empty, for commands whose result nobody awaits.
  static Reply create_discarded();

  /// A reply that grows beyond `max_bytes` becomes a single error.
  Reply& limit_size(size_t max_bytes);

  Reply& add_status(std::string_view status);
  /// Control characters in `message` are replaced, since it can quote a client's text.
  Reply& add_error(std::string_view message);
  Reply& add_integer(int64_t value);
  Reply& add_string(std::string_view value);
  /// A string that clients display without escaping it.
  Reply& add_verbatim_text(std::string_view text);
  Reply& add_null();
  /// The next `element_count` values are the array's elements.
  Reply& add_array(size_t element_count);
  /// The next 2 * `entry_count` values are the map's keys and values, in turn.
  Reply& add_map(size_t entry_count);

  /// Returns true if further values are dropped.
  bool is_closed() const { return is_closed_; }
  Protocol get_protocol() const { return protocol_; }
  std::string_view get_text() const { return text_; }
  std::string take_text() { return std::move(text_); }

 private:
  Reply& add_line(char prefix, std::string_view content);
  Reply& add_sized(char prefix, std::string_view content);
  /// Returns false, and replaces the reply, if `byte_count` more bytes exceed the limit.
  bool try_grow(size_t byte_count);

  Protocol protocol_;
  size_t max_bytes_ = SIZE_MAX;
  bool is_closed_ = false;
  std::string text_;
};

}  // namespace walwitness::kv
