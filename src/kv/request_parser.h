#pragma once

#include <optional>
#include <string>
#include <vector>

#include "walwitness/log_writer.h"

namespace walwitness::kv {

using Arguments = std::vector<std::string_view>;

inline constexpr size_t kMaxRequestBytes = kMaxRecordBytes;
inline constexpr size_t kMaxArgumentCount = 1024 * 1024;
inline constexpr size_t kMaxLineBytes = 64 * kKiB;

/// Parses Redis requests (arrays of bulk strings, or inline commands) from a byte stream.
class RequestParser {
 public:
  /// Consumes bytes from `input` up to the end of the next request, and returns it as it is logged:
  /// kFormatVersion, a u32 argument count and one field per argument. Returns nullopt once `input`
  /// is exhausted. An error is final.
  Result<std::optional<std::string>> parse_next(std::string_view& input);
  size_t get_buffered_bytes() const { return line_.size() + request_.size(); }

 private:
  Status parse_line(std::string_view line);
  void begin_request(size_t argument_count);

  std::string line_;
  std::string request_;
  size_t remaining_argument_count_ = 0;
  size_t remaining_content_bytes_ = 0;
  /// True from a bulk string's size line to the line end after its content.
  bool is_in_argument_ = false;
};

/// Consumes one logged command from `input`. Returns false if it is malformed.
bool take_command(std::string_view& input, Arguments& arguments);

/// Accepts only the canonical decimal form of a 64-bit integer, as Redis does.
std::optional<int64_t> parse_integer(std::string_view text);

}  // namespace walwitness::kv
