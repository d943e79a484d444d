#include "protocol/failover_policy.h"

#include <charconv>

namespace walwitness {
namespace {

const std::string kPolicyPrefix = "failover.";
const std::string kPausedKey = kPolicyPrefix + "paused";
const std::string kPriorityPrefix = kPolicyPrefix + "priority.";

}  // namespace

bool is_auto_failover_enabled(const Configuration& configuration) {
  return !configuration.settings.contains(kPausedKey);
}

void set_auto_failover(Configuration& configuration, bool is_enabled) {
  configuration.settings.erase(kPausedKey);
  if (!is_enabled) configuration.settings[kPausedKey] = "on";
}

uint32_t get_priority(const Configuration& configuration, const std::string& node) {
  const auto entry = configuration.settings.find(kPriorityPrefix + node);
  if (entry == configuration.settings.end()) return kDefaultPriority;
  const std::string& text = entry->second;
  uint32_t priority = 0;
  std::from_chars(text.data(), text.data() + text.size(), priority);
  return priority;
}

void set_priority(Configuration& configuration, const std::string& node, uint32_t priority) {
  configuration.settings.erase(kPriorityPrefix + node);
  if (priority == kDefaultPriority) return;
  configuration.settings[kPriorityPrefix + node] = std::to_string(priority);
}

bool has_failover_policy(const Configuration& configuration) {
  const auto entry = configuration.settings.lower_bound(kPolicyPrefix);
  return entry != configuration.settings.end() && entry->first.starts_with(kPolicyPrefix);
}

}  // namespace walwitness
