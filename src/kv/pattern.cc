#include "kv/pattern.h"

#include <algorithm>
#include <optional>

namespace walwitness::kv {
namespace {

/// As in Redis, a range compares `char` values, so bytes above 127 precede 0 where it is signed.
char take_byte(std::string_view& text) {
  const char byte = text.front();
  text.remove_prefix(1);
  return byte;
}

/// Consumes `prefix` if `text` starts with it.
bool take_prefix(std::string_view& text, char prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(1);
  return true;
}

/// Consumes one element other than `*` from `pattern`, and returns true if it matches `byte`.
bool take_element(std::string_view& pattern, char byte) {
  if (take_prefix(pattern, '?')) return true;
  if (!take_prefix(pattern, '[')) {
    if (pattern.size() > 1) take_prefix(pattern, '\\');
    return take_byte(pattern) == byte;
  }
  const bool is_negated = take_prefix(pattern, '^');
  bool is_listed = false;
  while (!pattern.empty() && !take_prefix(pattern, ']')) {
    const bool is_escaped = pattern.size() > 1 && take_prefix(pattern, '\\');
    const char first = take_byte(pattern);
    const bool is_range = !is_escaped && pattern.size() > 1 && take_prefix(pattern, '-');
    const char last = is_range ? take_byte(pattern) : first;
    is_listed |= std::min(first, last) <= byte && byte <= std::max(first, last);
  }
  return is_listed != is_negated;
}

}  // namespace

bool matches_pattern(std::string_view pattern, std::string_view key) {
  // After a mismatch, only the last `*` needs to cover one more byte.
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_key;
  while (!key.empty()) {
    if (take_prefix(pattern, '*')) {
      retry_pattern = pattern;
      retry_key = key;
    } else if (pattern.empty() || !take_element(pattern, take_byte(key))) {
      if (!retry_pattern) return false;
      retry_key.remove_prefix(1);
      pattern = *retry_pattern;
      key = retry_key;
    }
  }
  return pattern.find_first_not_of('*') == std::string_view::npos;
}

}  // namespace walwitness::kv
