#pragma once

#include "controller/database_driver.h"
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

/// See DatabaseDriver::authorize_primary. Fencing Patroni's leader would stop commits until it
/// elects another one.
void check_patroni_leader(Registry& registry, const Configuration& configuration,
                          const std::string& node, bool is_forced, Callback<void> on_done);

/// Makes Patroni point the standbys at `address`, unless a later term has set another one.
void publish_witness_member(Registry& registry, const Configuration& configuration,
                            const std::string& address, Callback<void> on_done);

/// Returns, each with its fix, what would make Patroni work against the witness. `entries` are the
/// keys under get_patroni_prefix.
std::vector<std::string> check_patroni_keys(const Configuration& configuration, SystemId system_id,
                                            const std::vector<RegistryEntry>& entries);

}  // namespace walwitness::postgres
