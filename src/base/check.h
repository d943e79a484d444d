#pragma once

#include <fmt/core.h>

#include <string_view>

#include "walwitness/result.h"

namespace walwitness {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message);

}  // namespace walwitness

/// Aborts, in release builds too, if an invariant does not hold. Never use it for input.
#define CHECK(condition, ...)                                             \
  do {                                                                    \
    if (!(condition)) [[unlikely]]                                        \
      ::walwitness::abort_on_failed_check(__FILE__, __LINE__, #condition, \
                                          ::fmt::format(__VA_ARGS__));    \
  } while (false)

/// Returns the error of a failed Result from the enclosing function.
#define RETURN_IF_ERROR(expression)                            \
  do {                                                         \
    if (auto&& checked_result = (expression); !checked_result) \
      return ::walwitness::make_error(checked_result.error()); \
  } while (false)

#define WALWITNESS_JOIN_TOKENS(left, right) left##right
#define WALWITNESS_RESULT_NAME(line) WALWITNESS_JOIN_TOKENS(result_at_line_, line)

/// Assigns the value of a Result to `target`, which may be a declaration, or returns its error.
// NOLINTBEGIN(bugprone-macro-parentheses): a declaration cannot be parenthesized.
#define ASSIGN_OR_RETURN(target, expression)            \
  auto WALWITNESS_RESULT_NAME(__LINE__) = (expression); \
  RETURN_IF_ERROR(WALWITNESS_RESULT_NAME(__LINE__));    \
  target = std::move(*WALWITNESS_RESULT_NAME(__LINE__))
// NOLINTEND(bugprone-macro-parentheses)
