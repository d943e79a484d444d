#pragma once

#include "walwitness/configuration.h"

/// An operator's limits on automatic promotions, which are keys of Configuration::settings. A value
/// that equals its default has no key.
namespace walwitness {

inline constexpr uint32_t kDefaultPriority = 1;

/// False during a maintenance pause.
bool is_auto_failover_enabled(const Configuration& configuration);
void set_auto_failover(Configuration& configuration, bool is_enabled);

/// A higher priority is preferred, and a node with 0 is promoted only by an operator.
uint32_t get_priority(const Configuration& configuration, const std::string& node);
void set_priority(Configuration& configuration, const std::string& node, uint32_t priority);

/// Returns true if anything differs from its default.
bool has_failover_policy(const Configuration& configuration);

}  // namespace walwitness
