#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/reconfiguration/reconfiguration_options.h"
#include "operator/cluster_status.h"
#include "walwitness/registry.h"

namespace walwitness {

struct OperatorOptions {
  /// How long a command is repeated after conflicts and unreachable nodes.
  Duration retry_timeout = std::chrono::seconds(5);
  /// How many streams a drain moves at once.
  size_t drain_concurrency = 8;
  /// How long a status query waits for each node.
  Duration status_timeout = std::chrono::seconds(1);
  ReconfigurationOptions reconfiguration;
  /// Optional. Receives one line per step, and must not destroy the Operator.
  std::function<void(const std::string& message)> on_progress;
};

struct CreateStreamRequest {
  std::string stream;
  /// Database nodes that have a NodeRecord for this stream.
  std::string primary;
  std::vector<std::string> replicas;
  /// Empty selects the least loaded host in the primary's zone.
  std::string log_host;
  uint64_t retention_cap_bytes = 0;
  bool require_replica = true;
  DatabaseKind database = DatabaseKind::kNative;
  std::map<std::string, std::string> settings;
  uint64_t witness_count = 1;
  bool has_parallel_flush = false;
};

/// Fields without a value stay unchanged.
struct SetStreamRequest {
  std::string stream;
  std::optional<uint64_t> retention_cap_bytes;
  std::optional<bool> require_replica;
  std::optional<bool> is_auto_failover_enabled;
  /// By the name of a database node. See protocol/failover_policy.h.
  std::map<std::string, uint32_t> priorities;
  std::optional<uint64_t> witness_count;
  std::optional<bool> has_parallel_flush;
};

struct PromoteRequest {
  std::string stream;
  /// Empty selects the most advanced usable replica.
  std::string primary;
  /// Accepts the log of a restarted member although the other member is unreachable.
  bool trust_disk = false;
  /// Accepts the longest surviving log although it may lack committed records.
  bool allow_data_loss = false;
  /// See SealPolicy.
  bool allow_store_loss = false;
};

/// At least one of zone, failure_domain and target_zone is set.
struct EvacuateRequest {
  std::string zone;
  /// NAME or ZONE/NAME.
  std::string failure_domain;
  /// Alone, it selects every stream that has a replica in this zone and its primary in another.
  std::string target_zone;
  /// The most streams that are reconfigured at once. 0 selects the defaults.
  size_t concurrency = 0;
  bool is_dry_run = false;
  /// Applies only to a stream that cannot continue on any node with all its commits.
  bool allow_data_loss = false;
  /// See SealPolicy.
  bool allow_store_loss = false;
};

/// What an evacuation has done with one stream, or in a dry run would do.
struct StreamEvacuation {
  std::string stream;
  std::string former_primary;
  /// Both are empty if `status` is an error.
  std::string primary;
  std::string log_host;
  /// Empty, or what the promotion gives up.
  std::string data_loss;
  Status status;
};

struct ReplicaRequest {
  std::string stream;
  std::string replica;
  /// Permits removing or resyncing the last usable replica of a stream that requires one.
  bool force = false;
};

/// The operator's commands. They need no controller, and any number may run at once. Destruction
/// abandons them, and a controller finishes what they had claimed. A callback may destroy the
/// Operator. Those that return a Configuration complete once it is active.
class Operator {
 public:
  virtual ~Operator() = default;

  virtual void create_stream(CreateStreamRequest request, Callback<Configuration> on_done) = 0;
  virtual void set_stream(SetStreamRequest request, Callback<Configuration> on_done) = 0;
  virtual void delete_stream(std::string stream, Callback<void> on_done) = 0;
  /// Passes on the size of the deleted log. Fails after the other hosts' deletions if a log host
  /// does not answer.
  virtual void discard_orphaned_log(std::string stream, Callback<uint64_t> on_done) = 0;

  virtual void add_replica(ReplicaRequest request, Callback<Configuration> on_done) = 0;
  virtual void remove_replica(ReplicaRequest request, Callback<Configuration> on_done) = 0;
  /// Completes once the replica has accepted the request.
  virtual void resync_replica(ReplicaRequest request, Callback<void> on_done) = 0;
  /// Reports the progress of a resync or a catch-up, and completes once the replica is current.
  virtual void wait_for_replica(ReplicaRequest request, Callback<void> on_done) = 0;

  virtual void promote(PromoteRequest request, Callback<Configuration> on_done) = 0;
  /// Promotes a replica of each stream whose primary is in a zone or a failure domain. Passes on
  /// one entry per stream, sorted by name. Fails only if the request is invalid or no stream was
  /// tried.
  virtual void evacuate(EvacuateRequest request,
                        Callback<std::vector<StreamEvacuation>> on_done) = 0;
  /// Makes `host` the owner. Within the term that pauses no commit. It takes a new term if the
  /// stream does not serve, or if no controller leads.
  virtual void move_stream(std::string stream, std::string host,
                           Callback<Configuration> on_done) = 0;
  virtual void move_stream_in_new_term(std::string stream, std::string host,
                                       Callback<Configuration> on_done) = 0;
  /// Excludes `host` from placement, and completes once no configuration lists it.
  virtual void drain_host(std::string host, Callback<void> on_done) = 0;
  virtual void cancel_drain(std::string host, Callback<void> on_done) = 0;

  /// Rebuilds the stream records from what the nodes know, after the registry has lost writes.
  /// Leaves a record as it is, and fails, if a node other than `ignored_nodes` does not answer.
  /// No stream is reconfigured from its start until a run has recovered every record.
  virtual void recover_registry(std::set<std::string> ignored_nodes, Callback<void> on_done) = 0;

  /// Fails only if the registry cannot be read.
  virtual void get_status(Callback<ClusterStatus> on_done) = 0;
};

std::unique_ptr<Operator> create_operator(EventLoop& loop, Registry& registry,
                                          const OperatorOptions& options = {});

}  // namespace walwitness
