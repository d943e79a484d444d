#include "postgres/naming.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/units.h"

namespace walwitness::postgres {
namespace {

/// libpq would try each element of a list, so the name could stand for different servers.
Status check_single_host(const Member& node) {
  if (node.address.find(',') == std::string::npos) return {};
  return make_error(ErrorCode::kInvalidArgument, "node {} has address={}; expected one host",
                    node.name, node.address);
}

}  // namespace

std::string get_witness_name(Term term, uint64_t added_revision) {
  if (added_revision == 0) return fmt::format("{}{}", kNamePrefix, term);
  return fmt::format("{}{}_{}", kNamePrefix, term, added_revision);
}

std::string get_slot_name(std::string_view replica) {
  std::string slot_name(replica);
  for (char& character : slot_name) {
    if (character == '.' || character == '-') character = '_';
    if (character >= 'A' && character <= 'Z') character = static_cast<char>(character - 'A' + 'a');
  }
  return slot_name;
}

const Member* find_replica_by_slot_name(const Configuration& configuration,
                                        std::string_view slot_name) {
  const auto has_slot_name = [&](const Member& replica) {
    return get_slot_name(replica.name) == slot_name;
  };
  if (std::ranges::count_if(configuration.replicas, has_slot_name) != 1) return nullptr;
  return &*std::ranges::find_if(configuration.replicas, has_slot_name);
}

std::string get_setting(const Configuration& configuration, const Setting& setting) {
  const auto entry = configuration.settings.find(std::string(setting.key));
  return entry == configuration.settings.end() ? std::string(setting.default_value) : entry->second;
}

bool is_module_required(const Configuration& configuration) {
  const std::string value = get_setting(configuration, kRequireModuleSetting);
  return value != "warn" && value != "off";
}

uint64_t get_primary_retention(const Configuration& configuration) {
  return parse_size(get_setting(configuration, kPrimaryRetentionSetting))
      .value_or(*parse_size(kPrimaryRetentionSetting.default_value));
}

std::string get_standby_user(const Configuration& configuration) {
  const std::string user = get_setting(configuration, kStandbyUserSetting);
  return user.empty() ? configuration.stream : user;
}

Status validate_postgres_configuration(const Configuration& configuration) {
  if (const auto size = parse_size(get_setting(configuration, kPrimaryRetentionSetting)); !size) {
    return make_error(ErrorCode::kInvalidArgument, "stream {}: setting {}: {}",
                      configuration.stream, kPrimaryRetentionSetting.key, size.error().message);
  }
  RETURN_IF_ERROR(check_single_host(configuration.primary));
  std::map<std::string, std::string> node_by_slot_name = {
      {get_slot_name(configuration.primary.name), configuration.primary.name}};
  for (const Member& replica : configuration.replicas) {
    RETURN_IF_ERROR(check_single_host(replica));
    const auto [entry, is_new] =
        node_by_slot_name.emplace(get_slot_name(replica.name), replica.name);
    if (!is_new) {
      return make_error(ErrorCode::kInvalidArgument,
                        "stream {}: nodes {} and {} would both use the slot name {}; rename one",
                        configuration.stream, entry->second, replica.name, entry->first);
    }
  }
  return {};
}

}  // namespace walwitness::postgres
