#include "program/toml_document.h"

#include <algorithm>
#include <ranges>

namespace walwitness {

Result<toml::table> parse_toml(std::string_view text) {
  // toml++ recurses once per part of a dotted key, without a limit.
  constexpr int64_t kMaxDotsPerLine = 256;
  if (text.size() > kMaxTomlBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the limit is {} bytes", kMaxTomlBytes);
  }
  for (const auto line : std::views::split(text, '\n')) {
    if (std::ranges::count(line, '.') <= kMaxDotsPerLine) continue;
    return make_error(ErrorCode::kLimitExceeded, "a line has more than {} dots", kMaxDotsPerLine);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "line {}: {}", error.source().begin.line,
                      error.description());
  }
}

}  // namespace walwitness
