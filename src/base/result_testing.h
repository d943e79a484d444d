#pragma once

#include <optional>

#include "base/check.h"

namespace walwitness {

/// Returns the value of a result that the test requires.
template <typename T>
T get_value(Result<T> result) {
  CHECK(result.has_value(), "unexpected {}", result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

/// Returns nullopt for a successful result.
template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

}  // namespace walwitness
