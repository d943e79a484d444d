#include "walwitness/configuration.h"

#include <algorithm>
#include <cctype>
#include <set>

#include "base/check.h"
#include "protocol/database_traits.h"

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

Status validate_failure_domain(std::string_view failure_domain) {
  if (failure_domain.empty()) return {};
  const size_t separator = failure_domain.find('/');
  RETURN_IF_ERROR(validate_name("zone", failure_domain.substr(0, separator)));
  return validate_name("failure domain", separator == failure_domain.npos
                                             ? ""
                                             : failure_domain.substr(separator + 1));
}

Status validate_configuration(const Configuration& configuration) {
  RETURN_IF_ERROR(validate_name("stream", configuration.stream));
  RETURN_IF_ERROR(validate_name("primary", configuration.primary.name));
  const auto refuse = [&](std::string_view cause) {
    return make_error(ErrorCode::kInvalidArgument, "configuration of stream {} with term={}: {}",
                      configuration.stream, configuration.term, cause);
  };
  if (configuration.database > DatabaseKind::kPostgres) return refuse("unknown database kind");
  if (configuration.has_parallel_flush && !get_database_traits(configuration).sends_after_flush) {
    return refuse("has_parallel_flush is set for a native stream");
  }
  RETURN_IF_ERROR(validate_failure_domain(configuration.primary.failure_domain));
  if (configuration.replicas.size() > kMaxReplicaCount) {
    return refuse(fmt::format("the limit is {} replicas", kMaxReplicaCount));
  }
  std::set<std::string_view> names = {configuration.primary.name};
  for (const Member& replica : configuration.replicas) {
    RETURN_IF_ERROR(validate_name("replica", replica.name));
    RETURN_IF_ERROR(validate_failure_domain(replica.failure_domain));
    if (!names.insert(replica.name).second) {
      return refuse(fmt::format("node {} is listed twice", replica.name));
    }
  }
  const History& history = configuration.history;
  if (!is_valid_history(history) ||
      (history.empty() ? Term{} : history.back().term) != configuration.term) {
    return refuse("the history is not ordered or does not end with that term");
  }
  if (configuration.witness_count < 1 || configuration.witness_count > kMaxWitnessCount) {
    return refuse(fmt::format("witness_count={} is not between 1 and {}",
                              configuration.witness_count, kMaxWitnessCount));
  }
  if (configuration.mirrors.size() > (configuration.term == Term{} ? 0 : kMaxMirrorCount)) {
    return refuse(fmt::format("mirror_count={} is too high", configuration.mirrors.size()));
  }
  if (configuration.term == Term{}) return {};
  std::set<std::string> witness_names;
  std::set<uint64_t> added_revisions;
  for (const Member& witness : list_witnesses(configuration)) {
    RETURN_IF_ERROR(validate_name("witness", witness.name));
    RETURN_IF_ERROR(validate_failure_domain(witness.failure_domain));
    if (!witness_names.insert(witness.name).second ||
        !added_revisions.insert(witness.added_revision).second ||
        witness.added_revision > configuration.revision || witness.state > WitnessState::kLeaving) {
      return refuse(
          fmt::format("witness {} is listed twice, or has an invalid added_revision={} or state={}",
                      witness.name, witness.added_revision, static_cast<int>(witness.state)));
    }
  }
  if (list_counted_witnesses(configuration).empty()) return refuse("no witness is counted");
  return {};
}

bool is_newer(const Configuration& left, const Configuration& right) {
  return std::tie(left.term, left.revision) > std::tie(right.term, right.revision);
}

const Member* find_member(const std::vector<Member>& members, std::string_view name) {
  const auto member = std::ranges::find(members, name, &Member::name);
  return member == members.end() ? nullptr : &*member;
}

std::vector<Member> list_witnesses(const Configuration& configuration) {
  if (configuration.term == Term{}) return {};
  std::vector<Member> witnesses = {configuration.witness};
  witnesses.insert(witnesses.end(), configuration.mirrors.begin(), configuration.mirrors.end());
  return witnesses;
}

std::vector<Member> list_counted_witnesses(const Configuration& configuration) {
  std::vector<Member> witnesses = list_witnesses(configuration);
  std::erase_if(witnesses,
                [](const Member& witness) { return witness.state != WitnessState::kCounted; });
  return witnesses;
}

const Member* find_witness(const Configuration& configuration, std::string_view name) {
  if (configuration.term == Term{}) return nullptr;
  return configuration.witness.name == name ? &configuration.witness
                                            : find_member(configuration.mirrors, name);
}

bool uses_mirrors(const Configuration& configuration) {
  return !configuration.mirrors.empty() || configuration.witness_count > 1 ||
         configuration.witness.added_revision > 0;
}

std::string_view get_witness_state_name(WitnessState state) {
  if (state == WitnessState::kCounted) return "counted";
  return state == WitnessState::kJoining ? "joining" : "leaving";
}

std::string_view get_slot_state_name(SlotState state) {
  if (state == SlotState::kActive) return "active";
  return state == SlotState::kResyncing ? "resyncing" : "broken";
}

}  // namespace walwitness
