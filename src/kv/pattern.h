#pragma once

#include <string_view>

namespace walwitness::kv {

/// Matches the bytes of `key` against a Redis pattern: `*`, `?`, `[a-z]`, `[^a]`, and `\` before a
/// literal byte. fnmatch differs at `[!a]`, reversed ranges and NUL bytes.
bool matches_pattern(std::string_view pattern, std::string_view key);

}  // namespace walwitness::kv
