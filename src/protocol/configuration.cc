#include "walwitness/configuration.h"

#include <algorithm>
#include <cctype>
#include <set>

#include "base/check.h"

namespace walwitness {

Status validate_name(std::string_view role, std::string_view name) {
  const auto is_alphanumeric = [](unsigned char code) { return code < 128 && std::isalnum(code); };
  const auto is_allowed = [&](char character) {
    return is_alphanumeric(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameBytes && is_alphanumeric(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} name '{}' must have 1 to {} characters of [A-Za-z0-9._-] and start with a "
                    "letter or digit",
                    role, name.substr(0, 2 * kMaxNameBytes), kMaxNameBytes);
}

Status validate_configuration(const Configuration& configuration) {
  RETURN_IF_ERROR(validate_name("stream", configuration.stream));
  RETURN_IF_ERROR(validate_name("primary", configuration.primary.name));
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "configuration of stream {} with term={}: {}",
                      configuration.stream, configuration.term, cause);
  };
  if (configuration.database > DatabaseKind::kPostgres) return refuse("unknown database kind");
  if (configuration.replicas.size() > kMaxReplicaCount) {
    return refuse(fmt::format("the limit is {} replicas", kMaxReplicaCount));
  }
  std::set<std::string_view> names = {configuration.primary.name};
  for (const Member& replica : configuration.replicas) {
    RETURN_IF_ERROR(validate_name("replica", replica.name));
    if (!names.insert(replica.name).second) {
      return refuse(fmt::format("node {} is listed twice", replica.name));
    }
  }
  const History& history = configuration.history;
  if (!is_valid_history(history) ||
      (history.empty() ? Term{} : history.back().term) != configuration.term) {
    return refuse("the history is not ordered or does not end with that term");
  }
  if (configuration.term == Term{}) return {};
  return validate_name("witness", configuration.witness.name);
}

bool is_newer(const Configuration& left, const Configuration& right) {
  return std::tie(left.term, left.revision) > std::tie(right.term, right.revision);
}

const Member* find_member(const std::vector<Member>& members, std::string_view name) {
  const auto member = std::ranges::find(members, name, &Member::name);
  return member == members.end() ? nullptr : &*member;
}

std::string_view get_slot_state_name(SlotState state) {
  if (state == SlotState::kActive) return "active";
  return state == SlotState::kResyncing ? "resyncing" : "broken";
}

}  // namespace walwitness
