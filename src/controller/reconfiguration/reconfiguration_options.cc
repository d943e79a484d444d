#include "controller/reconfiguration/reconfiguration_options.h"

#include <array>

namespace walwitness {

std::string_view get_cause_name(Cause cause) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"create", "promote", "move", "drain", "primary_failed", "primary_restarted",
       "primary_stalled", "witness_failed", "witness_stale", "link_failed", "not_serving",
       "unfinished", "return_to_zone", "overload", "witness_slow", "witness_count"});
  static_assert(kNames.size() == kCauseCount);
  return kNames.at(static_cast<size_t>(cause));
}

bool is_planned(Cause cause) {
  return cause == Cause::kPromote || cause == Cause::kMove || cause == Cause::kDrain ||
         cause == Cause::kReturnToZone || cause == Cause::kOverload;
}

}  // namespace walwitness
