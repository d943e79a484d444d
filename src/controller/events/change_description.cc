#include "controller/events/change_description.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/position_format.h"

namespace walwitness {
namespace {

/// Names and values, in the order in which they are shown.
using Properties = std::vector<std::pair<std::string, std::string>>;

std::string join_members(const std::vector<Member>& members) {
  std::vector<std::string> names;
  for (const Member& member : members) {
    names.push_back(member.name);
    if (member.state == WitnessState::kCounted) continue;
    names.back() += fmt::format("({})", get_witness_state_name(member.state));
  }
  return fmt::format("{}", fmt::join(names, ","));
}

Properties list_members(const Configuration& active) {
  return {{"primary", active.primary.name},
          {"log_host", join_members({active.witness})},
          {"mirrors", join_members(active.mirrors)}};
}

Properties list_properties(const Configuration& active) {
  Properties properties = list_members(active);
  properties.insert(properties.end(),
                    {{"replicas", join_members(active.replicas)},
                     {"previous_log_hosts", join_members(active.previous_witnesses)},
                     {"witnesses", std::to_string(active.witness_count)},
                     {"retention_cap_bytes", std::to_string(active.retention_cap_bytes)},
                     {"require_replica", fmt::to_string(active.require_replica)},
                     {"parallel_flush", fmt::to_string(active.has_parallel_flush)}});
  properties.insert(properties.end(), active.settings.begin(), active.settings.end());
  return properties;
}

/// Adds "NAME=OLD->NEW" for each value that differs, and "NAME=VALUE" for the others if
/// `should_list_unchanged`.
void add_differences(const Properties& before, const Properties& after, bool should_list_unchanged,
                     std::vector<std::string>& words) {
  std::map<std::string, std::string> old_values(before.begin(), before.end());
  const auto add_word = [&](const std::string& name, const std::string& old_value,
                            const std::string& value) {
    if (old_value != value) {
      words.push_back(fmt::format("{}={}->{}", name, old_value.empty() ? "none" : old_value,
                                  value.empty() ? "none" : value));
    } else if (should_list_unchanged && !value.empty()) {
      words.push_back(fmt::format("{}={}", name, value));
    }
  };
  for (const auto& [name, value] : after) {
    add_word(name, old_values[name], value);
    old_values.erase(name);
  }
  for (const auto& [name, old_value] : old_values) add_word(name, old_value, "");
}

std::vector<std::string> describe_edit(const Configuration& before, const Configuration& after) {
  std::vector<std::string> words;
  add_differences(list_properties(before), list_properties(after), false, words);
  const auto list_all_members = [](const Configuration& active) {
    std::vector<Member> members = list_witnesses(active);
    members.push_back(active.primary);
    members.insert(members.end(), active.replicas.begin(), active.replicas.end());
    return members;
  };
  const std::vector<Member> old_members = list_all_members(before);
  for (const Member& member : list_all_members(after)) {
    const Member* old_member = find_member(old_members, member.name);
    if (!old_member) continue;
    const auto list_location = [](const Member& node) -> Properties {
      return {{node.name + ".address", node.address},
              {node.name + ".failure_domain", node.failure_domain}};
    };
    add_differences(list_location(*old_member), list_location(member), false, words);
  }
  return words;
}

std::vector<std::string> describe_term(const Configuration& before, const Configuration& after) {
  std::vector<std::string> words;
  add_differences(list_members(before.term == Term{} ? after : before), list_members(after), true,
                  words);
  words.push_back("start_lsn=" + format_position(after.database, after.history.back().start_lsn));
  return words;
}

}  // namespace

std::optional<StreamEvent> describe_change(const StreamRecord& before, const StreamRecord& after,
                                           const ChangeOrigin& origin) {
  const Configuration& active = after.active;
  if (active.term == Term{} || (before.is_deleted && after.is_deleted)) return std::nullopt;
  StreamEvent event{.term = active.term,
                    .revision = active.revision,
                    .cause = origin.cause,
                    .override_flag = origin.override_flag};
  std::vector<std::string> words;
  if (after.is_deleted) {
    event.term = after.claimed_term;
    event.revision = 0;
    words = {"deleted"};
  } else if (active.term != before.active.term) {
    words = describe_term(before.active, active);
  } else if (active.revision != before.active.revision) {
    words = describe_edit(before.active, active);
    event.pause = Duration{};
  } else {
    return std::nullopt;
  }
  if (origin.may_lose_commits) words.emplace_back("(commits above start_lsn may be lost)");
  event.change = fmt::format("{}", fmt::join(words, " "));
  return event;
}

std::string format_event(const StreamEvent& event) {
  return fmt::format("event term={} revision={} cause={} actor={} override={} {}", event.term,
                     event.revision, event.cause, event.actor.empty() ? "unknown" : event.actor,
                     event.override_flag.empty() ? "none" : event.override_flag, event.change);
}

}  // namespace walwitness
