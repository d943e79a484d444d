#include "walwitness/result.h"

#include <array>

namespace walwitness {

std::string_view get_error_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"invalid_argument",  "not_found",        "already_exists",
       "permission_denied", "limit_exceeded",   "timeout",
       "unavailable",       "protocol_error",   "unsupported_version",
       "io_error",          "no_space",         "corruption",
       "conflict",          "wrong_system_id",  "stale_term",
       "wrong_incarnation", "log_gap",          "log_overwrite",
       "log_not_retained",  "history_diverged", "resync_required",
       "not_primary",       "data_loss",        "overloaded"});
  static_assert(kNames.size() == static_cast<size_t>(ErrorCode::kOverloaded) + 1);
  const auto index = static_cast<size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown_error";
}

}  // namespace walwitness
