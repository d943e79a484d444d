#pragma once

#include <toml++/toml.h>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

inline constexpr size_t kMaxTomlBytes = kMiB;

/// Parses a document from a user, within limits of size and nesting.
Result<toml::table> parse_toml(std::string_view text);

}  // namespace walwitness
