#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/status_messages.h"
#include "registry/mark_rules.h"
#include "registry/offload_record.h"

namespace walwitness {

struct StoredStream {
  StreamRecord record;
  /// Registry revision of the record. 0 means that the key does not exist.
  int64_t revision = 0;
};

struct HostState {
  enum class Health : uint8_t { kUnknown, kUsable, kUnusable };

  /// nullopt if the host is named somewhere but has not registered.
  std::optional<NodeRecord> node;
  bool is_draining = false;
  Health health = Health::kUnknown;
  /// Why the host is kUnusable.
  std::string failure;
  /// The host failed a short while ago, and may do so again.
  bool is_unstable = false;
  /// Its acknowledgements have been slow for a while, and still are.
  bool is_slow = false;
  /// See HostStatus::has_hung_reads, and the streams of the devices concerned.
  bool has_hung_reads = false;
  std::set<std::string> streams_with_hung_reads;
  /// The write_rate at which it became slow in the last minutes. Lowers its max_write_rate.
  std::optional<uint64_t> saturation_rate;
  /// Both include the space that other files have taken from the journals.
  uint64_t usable_bytes = 0;
  uint64_t live_bytes = 0;
  /// Streams that have this host as a listed, pending or reserved witness.
  std::set<std::string> streams;
  /// The sum of their write rates.
  uint64_t write_rate = 0;
  /// See HostStatus::cluster_id. nullopt until the host has answered.
  std::optional<uint64_t> cluster_id;
  /// HostStatus::object_store_id, or 0 while the host fails to read that store.
  uint64_t readable_store_id = 0;
};

/// The decoded registry, with what is known about each log host. Performs no I/O.
class ClusterState {
 public:
  /// Applies a changed or deleted key. An error leaves the state unchanged. Ignores other keys
  /// than those of the cluster, controllers, streams, nodes, drains, offloaded log and reports of
  /// a rollback.
  Status apply_entry(const RegistryEntry& entry);
  /// Ignores a record that is older than the stored one, unless that equals `replaced`.
  void store_stream(StoredStream stream, const StoredStream* replaced = nullptr);
  void store_node(const NodeRecord& node);
  void set_draining(const std::string& host, bool is_draining);
  void record_host_status(const std::string& host, const Result<HostStatus>& status);
  /// Adds the host if it is unknown.
  HostState& get_host(const std::string& host);

  /// Counts `stream` on `host` before the registry does. An empty `host` ends the reservation.
  void reserve_host(const std::string& stream, const std::string& host);

  /// Returns nullptr for an unknown or deleted stream.
  const StoredStream* find_stream(const std::string& name) const;
  /// Returns nullptr without one. It can be a former stream's; see is_record_of_stream.
  const OffloadRecord* find_offload_record(const std::string& stream) const;
  const NodeRecord* find_node(const std::string& name) const;
  /// Returns an empty string for a node that has not registered.
  std::string get_zone(const std::string& node) const;
  /// Returns true if the log host's last poll failed, or showed that its devices have.
  bool is_unusable(const std::string& host) const;
  /// Includes tombstones.
  const std::map<std::string, StoredStream>& get_streams() const { return streams_; }
  const std::map<std::string, NodeRecord>& get_nodes() const { return nodes_; }
  const std::map<std::string, HostState>& get_hosts() const { return hosts_; }
  /// Returns the log hosts that are_on_same_machine as `address`. After a rollback of the registry,
  /// a witness can lack its record, and then has the address that its streams name.
  std::set<std::string> list_hosts_on_machine(std::string_view address) const;
  /// False while a controller or a log host of release 0.3.0 runs, which would ignore them.
  bool are_failure_domains_enabled() const;
  /// Returns ZONE/NAME, or an empty string if the node names none or they are not enabled.
  std::string get_failure_domain(const NodeRecord& node) const;
  /// Returns the ZONE/NAME that a node on the machine of `address` names, or an empty string.
  std::string find_machine_domain(std::string_view address) const;

  /// In bytes per second, averaged over a few seconds while the primary ran. 0 if it is not known.
  uint64_t get_write_rate(const std::string& stream) const;
  std::vector<Voter> list_voters() const;
  /// Has revision 0 if the key does not exist.
  const RegistryEntry& get_cluster_entry() const { return cluster_entry_; }
  const ClusterRecord& get_cluster_record() const { return cluster_record_; }
  /// See Registry::get_store_id.
  void set_store_id(uint64_t store_id) { store_id_ = store_id; }
  /// True while no running process of the store is in ClusterRecord::process_ids.
  bool has_store_restarted() const { return has_store_restarted_; }
  void set_store_restarted(bool has_restarted) { has_store_restarted_ = has_restarted; }
  /// By key.
  const std::map<std::string, ControllerRecord>& get_controllers() const { return controllers_; }
  /// Returns an empty string unless a log host or a recovery reports a rollback of the registry, or
  /// its data comes from another store.
  std::string get_rollback_reason() const;
  /// Fails with kDataLoss while there is such a reason.
  Status check_no_rollback() const;

  /// The stream's last claim, if it is this process's and has ended without an activation, or 0.
  uint64_t get_abandoned_attempt_id(const std::string& stream) const;
  void set_abandoned_attempt_id(const std::string& stream, uint64_t attempt_id);

  /// Returns the leading controller's, or nullopt without one.
  std::optional<Duration> get_failure_timeout() const {
    if (!leader_ || leader_->failure_timeout <= Duration{}) return std::nullopt;
    return std::min<Duration>(leader_->failure_timeout, std::chrono::hours(24));
  }

  bool has_leader() const { return leader_.has_value(); }

  /// Succeeds if every process that can handle the stream has at least `feature_level`: the running
  /// controllers, the log hosts except drained ones without streams, and the stream's native nodes.
  /// A stopped node counts with the level that it last registered. Otherwise fails with
  /// kUnsupportedVersion, and names the processes to upgrade. PostgreSQL nodes register no level;
  /// ask them for walwitness.version and walwitness.outdated_processes.
  Status check_feature_level(const Configuration& configuration, uint64_t feature_level) const;
  /// Applies check_supported_release to the record of `node`, which must have answered a request.
  Status check_node_release(const std::string& node) const;

  /// Gives each member the address that it last registered, and each database node its failure
  /// domain. Returns true if one changed.
  bool refresh_addresses(Configuration& configuration) const;

 private:
  void index_stream(const std::string& name, bool is_present);
  void record_write_rate(const StreamStatus& status);
  void erase_node(const std::string& name);

  std::map<std::string, StoredStream> streams_;
  std::map<std::string, NodeRecord> nodes_;
  std::map<std::string, OffloadRecord> offload_records_;
  std::map<std::string, HostState> hosts_;
  /// Each of hosts_ is in one of these, unless it has a loopback address.
  std::multimap<std::string, std::string, std::less<>> hosts_by_machine_;
  std::set<std::string> unregistered_hosts_;
  /// By machine and node, for the nodes that name a failure domain.
  std::map<std::pair<std::string, std::string>, std::string> machine_domains_;
  /// The names of the drain keys. 'access grant' writes one for every database node too.
  std::set<std::string> draining_names_;
  std::map<std::string, std::string> reserved_hosts_;
  std::map<std::string, uint64_t> write_rates_;
  /// By key.
  std::map<std::string, std::string> rollback_reasons_;
  std::map<std::string, uint64_t> abandoned_attempt_ids_;
  std::optional<LeaderRecord> leader_;
  RegistryEntry cluster_entry_;
  ClusterRecord cluster_record_;
  uint64_t store_id_ = 0;
  bool has_store_restarted_ = false;
  std::map<std::string, ControllerRecord> controllers_;
};

/// Decodes the entry of a stream key, and verifies that the record names that stream.
Result<StoredStream> decode_stream_entry(const RegistryEntry& entry);

}  // namespace walwitness
