#include "postgres_control/patroni/patroni.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "controller/database/node_client.h"
#include "controller/reconfiguration/status_snapshot.h"
#include "registry/json_parser.h"

namespace walwitness::postgres {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kLeaderKeyName = "leader";
/// Bounds the time of parse_json, since Patroni's etcd user can write what controllers read.
constexpr size_t kMaxValueBytes = 64 * kKiB;
constexpr Duration kDefaultLoopWait = std::chrono::seconds(10);
/// Patroni drops every slot that it neither manages nor ignores. These matchers cover any others.
constexpr std::string_view kIgnoreAllSlots = "ignore_slots=[{type: physical}, {type: logical}]";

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

/// Patroni takes any value that is true in Python.
bool is_set(const Json& value) {
  return !value.empty() && value != false && value != 0 && value != Json("");
}

std::vector<std::string> list_permanent_logical_slots(const std::string& text) {
  std::vector<std::string> names;
  const Json slots = find_value(text, "/slots");
  if (!slots.is_object()) return names;
  for (const auto& [name, slot] : slots.items()) {
    const bool is_valid_name =
        name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos;
    if (is_valid_name && slot.contains("plugin")) names.push_back(name);
  }
  return names;
}

/// Each command is safe by itself, in any order.
std::vector<std::string> check_dynamic_configuration(const std::string& text) {
  std::vector<std::string> problems;
  const auto add_problem = [&](std::string_view effect,
                               const std::vector<std::string_view>& assignments) {
    problems.push_back(fmt::format("Patroni would {}; run patronictl edit-config --set '{}'",
                                   effect, fmt::join(assignments, "' --set '")));
  };
  if (const Json mode = find_value(text, "/synchronous_mode"); !mode.is_null() && !is_off(mode)) {
    add_problem("manage synchronous_standby_names", {"synchronous_mode=false"});
  }
  if (!is_off(find_value(text, "/postgresql/use_slots"))) {
    add_problem("create a slot that keeps WAL forever",
                {kIgnoreAllSlots, "postgresql.use_slots=false"});
  }
  const Json matchers = find_value(text, "/ignore_slots");
  if (std::count(matchers.begin(), matchers.end(), Json{{"type", "physical"}}) == 0) {
    add_problem("drop the witness's slots", {kIgnoreAllSlots});
  }
  for (const std::string& name : list_permanent_logical_slots(text)) {
    add_problem(fmt::format("no longer copy the permanent slot {} to the standbys, so keep it "
                            "across failovers as patroni.md describes",
                            name),
                {kIgnoreAllSlots, fmt::format("slots.{}=null", name)});
  }
  return problems;
}

PatroniMember parse_member(const std::string& text) {
  const Json role = find_value(text, "/role");
  const Json priority = find_value(text, "/tags/failover_priority");
  const Json exclusion = find_value(text, "/tags/nofailover");
  return {.is_running = find_value(text, "/state") == "running",
          .is_primary = role == "master" || role == "primary",
          .is_excluded =
              exclusion.is_null() ? priority.is_number() && priority < 1 : is_set(exclusion)};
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

std::string get_failover_key(const Configuration& configuration) {
  return get_patroni_prefix(configuration) + "failover";
}

PatroniCluster parse_patroni_cluster(const Configuration& configuration,
                                     const std::vector<RegistryEntry>& entries) {
  const std::string prefix = get_patroni_prefix(configuration);
  const std::string member_prefix = prefix + "members/";
  PatroniCluster cluster{.failover = {get_failover_key(configuration)},
                         .loop_wait = kDefaultLoopWait};
  for (const RegistryEntry& entry : entries) {
    if (entry.key == configuration.settings.at(kLeaderKeySetting)) {
      cluster.leader = entry.value;
    } else if (entry.key == cluster.failover.key) {
      cluster.failover = entry;
    } else if (entry.key.starts_with(member_prefix)) {
      cluster.members[entry.key.substr(member_prefix.size())] = parse_member(entry.value);
    } else if (entry.key == prefix + "config") {
      cluster.is_paused = is_set(find_value(entry.value, "/pause"));
      if (const Json seconds = find_value(entry.value, "/loop_wait");
          seconds.is_number_unsigned()) {
        cluster.loop_wait = std::chrono::seconds(seconds.get<uint16_t>());
      }
    }
  }
  return cluster;
}

void read_patroni_cluster(Registry& registry, const Configuration& configuration,
                          Callback<PatroniCluster> on_done) {
  const std::string prefix = get_patroni_prefix(configuration);
  auto on_read = [=,
                  on_done = std::move(on_done)](const Result<std::vector<RegistryEntry>>& entries) {
    if (entries) return on_done(parse_patroni_cluster(configuration, *entries));
    const Error& error = entries.error();
    on_done(make_error(
        error.code, "cannot read Patroni's keys under {}: {}; {}", prefix, error.message,
        error.code == ErrorCode::kPermissionDenied ? "run 'walwitness postgres attach' again"
                                                   : "check etcd"));
  };
  registry.read(prefix, Registry::Match::kPrefix, std::move(on_read));
}

std::string describe_election_problem(const PatroniCluster& cluster, const std::string& node) {
  const auto member = cluster.members.find(node);
  if (member == cluster.members.end()) {
    return "its Patroni has no member key; check that Patroni runs and reaches etcd";
  }
  if (!member->second.is_running) return "its Patroni does not report it as running; see its log";
  return member->second.is_excluded
             ? "Patroni never elects it; remove its tag nofailover or failover_priority"
             : "";
}

std::string make_failover_request(std::string_view leader, const std::string& candidate) {
  return Json{{"leader", leader}, {"member", candidate}}.dump(-1, ' ', false,
                                                              Json::error_handler_t::replace);
}

void check_patroni_leader(Registry& registry, const Configuration& configuration,
                          const std::string& node, bool is_forced, Callback<void> on_done) {
  const std::string& key = configuration.settings.at(kLeaderKeySetting);
  auto on_read = [=,
                  on_done = std::move(on_done)](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) return on_done(make_error(entries.error()));
    // No leader can keep its key while its promotion waits for the operator's decision.
    if (entries->empty() ? is_forced : entries->front().value == node) return on_done({});
    on_done(
        make_error(ErrorCode::kInvalidArgument,
                   "{} is not the cluster manager's leader: {} is {}; switch over there{}", node,
                   key, entries->empty() ? "not set" : entries->front().value,
                   is_forced ? ", or if that node has failed, wait until its key expires" : ""));
  };
  registry.read(key, Registry::Match::kKey, std::move(on_read));
}

void publish_witness_member(Registry& registry, const Configuration& configuration,
                            const std::string& address, Callback<void> on_done, bool may_create) {
  // The tags keep the member out of a leader race. patronictl fails on a member without api_url.
  const Json member = {{"conn_url", "postgres://" + address + "/postgres"},
                       {"api_url", "http://" + address + "/patroni"},
                       {"role", "replica"},
                       {"state", "running"},
                       {"tags", {{"nofailover", true}, {"noloadbalance", true}, {"nosync", true}}},
                       {"system_id", configuration.system_id.value},
                       {"term", configuration.term.value},
                       {"added_revision", configuration.witness.added_revision},
                       {"revision", configuration.revision}};
  const std::string key = get_witness_member_key(configuration);
  auto on_read = [=, &registry](const Result<std::vector<RegistryEntry>>& entries) {
    if (!entries) return on_done(make_error(entries.error()));
    if (entries->empty() && !may_create) return on_done({});
    const RegistryEntry entry = entries->empty() ? RegistryEntry{} : entries->front();
    const std::string value = member.dump(-1, ' ', false, Json::error_handler_t::replace);
    // Release 0.3.0 writes and compares only added_revision, which falls if an older mirror takes
    // over.
    const Json revision =
        std::max(find_value(entry.value, "/revision"), find_value(entry.value, "/added_revision"));
    const bool is_superseded = find_value(entry.value, "/system_id") == member["system_id"] &&
                               std::pair(find_value(entry.value, "/term"), revision) >
                                   std::pair(member["term"], member["revision"]);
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
