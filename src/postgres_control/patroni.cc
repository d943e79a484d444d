#include "postgres_control/patroni.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "controller/node_client.h"
#include "controller/status_snapshot.h"
#include "registry/json_parser.h"

namespace walwitness::postgres {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kLeaderKeyName = "leader";
/// Bounds the time of parse_json, since Patroni's etcd user can write what controllers read.
constexpr size_t kMaxValueBytes = 64 * kKiB;

/// Returns null if `text` is too large, is not JSON or has no value at `pointer`.
Json find_value(const std::string& text, const std::string& pointer) {
  if (text.size() > kMaxValueBytes) return {};
  try {
    return parse_json<Json>(text).at(Json::json_pointer(pointer));
  } catch (const std::exception&) {
    return {};
  }
}

bool is_off(const Json& value) {
  return value == false || value == "off" || value == "false";
}

std::vector<std::string> check_dynamic_configuration(const std::string& text) {
  std::vector<std::string> problems;
  const auto add_problem = [&](std::string_view effect, std::string_view assignment) {
    problems.push_back(
        fmt::format("Patroni would {}; run patronictl edit-config --set '{}'", effect, assignment));
  };
  if (const Json mode = find_value(text, "/synchronous_mode"); !mode.is_null() && !is_off(mode)) {
    add_problem("manage synchronous_standby_names", "synchronous_mode=false");
  }
  if (!is_off(find_value(text, "/postgresql/use_slots"))) {
    add_problem("create a slot that keeps WAL forever", "postgresql.use_slots=false");
  }
  const Json matchers = find_value(text, "/ignore_slots");
  if (std::count(matchers.begin(), matchers.end(), Json{{"type", "physical"}}) == 0) {
    add_problem("drop the witness's slots", "ignore_slots=[{type: physical}]");
  }
  return problems;
}

}  // namespace

std::string make_leader_key(std::string_view cluster_path) {
  if (cluster_path.ends_with('/')) cluster_path.remove_suffix(1);
  return fmt::format("{}/{}", cluster_path, kLeaderKeyName);
}

std::string get_patroni_prefix(const Configuration& configuration) {
  const std::string& leader_key = configuration.settings.at(kLeaderKeySetting);
  return leader_key.substr(0, leader_key.rfind('/') + 1);
}

std::string get_witness_member_key(const Configuration& configuration) {
  return fmt::format("{}members/{}", get_patroni_prefix(configuration), kWitnessMemberName);
}

void check_patroni_leader(Registry& registry, const Configuration& configuration,
                          const std::string& node, bool is_forced, Callback<void> on_done) {
  const std::string& key = configuration.settings.at(kLeaderKeySetting);
  auto on_read = [=,
                  on_done = std::move(on_done)](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) return on_done(make_error(entries.error()));
    // No leader can keep its key while its promotion waits for the operator's decision.
    if (entries->empty() ? is_forced : entries->front().value == node) return on_done({});
    on_done(make_error(ErrorCode::kInvalidArgument,
                       "{} is not the cluster manager's leader: {} is {}; switch over there", node,
                       key, entries->empty() ? "not set" : entries->front().value));
  };
  registry.read(key, Registry::Match::kKey, std::move(on_read));
}

void publish_witness_member(Registry& registry, const Configuration& configuration,
                            const std::string& address, Callback<void> on_done) {
  // The tags keep the member out of a leader race. patronictl fails on a member without api_url.
  const Json member = {{"conn_url", "postgres://" + address + "/postgres"},
                       {"api_url", "http://" + address + "/patroni"},
                       {"role", "replica"},
                       {"state", "running"},
                       {"tags", {{"nofailover", true}, {"noloadbalance", true}, {"nosync", true}}},
                       {"system_id", configuration.system_id.value},
                       {"term", configuration.term.value},
                       {"added_revision", configuration.witness.added_revision}};
  const std::string key = get_witness_member_key(configuration);
  auto on_read = [=, &registry](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) return on_done(make_error(entries.error()));
    const RegistryEntry entry = entries->empty() ? RegistryEntry{} : entries->front();
    const std::string value = member.dump(-1, ' ', false, Json::error_handler_t::replace);
    const bool is_superseded =
        find_value(entry.value, "/system_id") == member["system_id"] &&
        std::pair(find_value(entry.value, "/term"), find_value(entry.value, "/added_revision")) >
            std::pair(member["term"], member["added_revision"]);
    if (entry.value == value || is_superseded) return on_done({});
    registry.write({key, value, entry.revision}, discard_value<int64_t>(on_done));
  };
  registry.read(key, Registry::Match::kKey, std::move(on_read));
}

std::vector<std::string> check_patroni_keys(const Configuration& configuration, SystemId system_id,
                                            const std::vector<RegistryEntry>& entries) {
  const std::string prefix = get_patroni_prefix(configuration);
  const auto read_key = [&](std::string_view name) {
    const auto entry = std::ranges::find(entries, prefix + std::string(name), &RegistryEntry::key);
    return entry == entries.end() ? "" : entry->value;
  };
  if (read_key("initialize") != std::to_string(system_id.value)) {
    return {
        fmt::format("{}initialize in etcd is not the primary's system_identifier={}; pass "
                    "--patroni /NAMESPACE/SCOPE of a cluster that uses the same etcd (etcd3)",
                    prefix, system_id)};
  }
  std::vector<std::string> problems = check_dynamic_configuration(read_key("config"));
  if (const std::string leader = read_key(kLeaderKeyName); leader != configuration.primary.name) {
    problems.push_back(
        fmt::format("Patroni's leader is '{}', not {}; nodes need their Patroni names", leader,
                    configuration.primary.name));
  }
  for (const Member& node : list_database_nodes(configuration)) {
    if (read_key("members/" + node.name).empty()) {
      problems.push_back(fmt::format("{} is not the name of a running Patroni member", node.name));
    }
  }
  return problems;
}

}  // namespace walwitness::postgres
