#pragma once

#include <fmt/core.h>
#include <tl/expected.hpp>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "walwitness/fields.h"

namespace walwitness {

/// The numeric values are part of the wire format: add codes only at the end.
enum class ErrorCode : uint16_t {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kLimitExceeded,
  kTimeout,
  kUnavailable,  ///< The peer is unreachable or not ready. A retry can succeed.
  kProtocolError,
  kUnsupportedVersion,
  kIoError,
  kNoSpace,
  kCorruption,
  kConflict,  ///< A compare-and-swap lost, or another reconfiguration superseded this one.
  kWrongSystemId,
  kStaleTerm,
  kWrongIncarnation,
  kLogGap,
  kLogOverwrite,
  kLogNotRetained,  ///< The requested range is outside the log that the node stores.
  kHistoryDiverged,
  kResyncRequired,
  kNotPrimary,
  kDataLoss,    ///< The operation could lose committed log.
  kOverloaded,  ///< The write was refused, and has no effect. Retry after a delay.
};

std::string_view get_error_name(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
  WALWITNESS_FIELDS(code, message)
};

template <typename T>
struct [[nodiscard]] Result : tl::expected<T, Error> {
  using tl::expected<T, Error>::expected;
};
using Status = Result<void>;

/// Completion of an asynchronous operation. Never invoked from inside the call that starts it.
template <typename T>
using Callback = std::function<void(Result<T>)>;

template <typename... Args>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return tl::unexpected<Error>(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

inline tl::unexpected<Error> make_error(Error error) {
  return tl::unexpected<Error>(std::move(error));
}

}  // namespace walwitness

template <>
struct fmt::formatter<walwitness::Error> : fmt::formatter<std::string_view> {
  auto format(const walwitness::Error& error, fmt::format_context& context) const {
    return fmt::format_to(context.out(), "{}: {}", get_error_name(error.code), error.message);
  }
};
