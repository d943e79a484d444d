#pragma once

#include "controller/database/database_driver.h"
#include "walwitness/registry.h"

/// The keys that a Patroni cluster keeps in the registry's etcd. A stream belongs to one if
/// has_external_leader is true. Patroni then promotes, stops, rewinds and repoints the nodes.
namespace walwitness::postgres {

/// The Patroni member that stands for the witness. Every node names it in its replicatefrom tag.
inline constexpr std::string_view kWitnessMemberName = "walwitness";

/// `cluster_path` is /NAMESPACE/SCOPE. Returns the value of kLeaderKeySetting.
std::string make_leader_key(std::string_view cluster_path);
/// Returns the prefix of the cluster's keys, which ends with '/'.
std::string get_patroni_prefix(const Configuration& configuration);
std::string get_witness_member_key(const Configuration& configuration);
/// Patroni's request for a switchover, which also names the winner of the next election.
std::string get_failover_key(const Configuration& configuration);

struct PatroniMember {
  bool is_running = false;
  bool is_primary = false;
  /// By the tag nofailover, or a failover_priority below 1.
  bool is_excluded = false;
};

/// The keys under get_patroni_prefix.
struct PatroniCluster {
  /// Empty if no member holds the leader key.
  std::string leader;
  /// By name. Includes kWitnessMemberName.
  std::map<std::string, PatroniMember> members;
  RegistryEntry failover;
  bool is_paused = false;
  Duration loop_wait{};
};

PatroniCluster parse_patroni_cluster(const Configuration& configuration,
                                     const std::vector<RegistryEntry>& entries);
void read_patroni_cluster(Registry& registry, const Configuration& configuration,
                          Callback<PatroniCluster> on_done);
/// Returns why `node` takes no part in an election, with the fix, or an empty string.
std::string describe_election_problem(const PatroniCluster& cluster, const std::string& node);
/// Returns the value of the failover key with which `leader` steps down, and `candidate` wins the
/// next election. Any other leader deletes the key.
std::string make_failover_request(std::string_view leader, const std::string& candidate);

/// See DatabaseDriver::authorize_primary. Fencing Patroni's leader would stop commits until it
/// elects another one.
void check_patroni_leader(Registry& registry, const Configuration& configuration,
                          const std::string& node, bool is_forced, Callback<void> on_done);

/// Makes Patroni point the standbys at `address`, unless a later revision has set another one.
void publish_witness_member(Registry& registry, const Configuration& configuration,
                            const std::string& address, Callback<void> on_done,
                            bool may_create = true);

/// Returns, each with its fix, what would make Patroni work against the witness. `entries` are the
/// keys under get_patroni_prefix.
std::vector<std::string> check_patroni_keys(const Configuration& configuration, SystemId system_id,
                                            const std::vector<RegistryEntry>& entries);

}  // namespace walwitness::postgres
