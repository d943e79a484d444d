#pragma once

#include <deque>
#include <optional>

#include "registry/schema.h"
#include "tests/simulation/report.h"
#include "tests/simulation/scenario.h"
#include "tests/simulation/simulated_store.h"
#include "tools/checker/stream_history.h"

namespace walwitness::simulation {

inline constexpr std::string_view kPeerPort = ":7000";
inline constexpr std::string_view kClientPort = ":6379";

enum class NodeType : uint8_t { kWitness, kDatabase, kController, kOperator };

/// What runs in a node's process. Only the member for the node's type is set.
struct Program {
  std::unique_ptr<Witness> witness;
  std::unique_ptr<kv::Server> database;
  std::unique_ptr<Controller> controller;
};

struct Stream;

/// A machine with at most one server process, which a supervisor restarts.
struct Node {
  const std::string& get_name() const { return machine.get_name(); }
  bool is_running() const { return process != nullptr && process->is_alive(); }
  /// Both return nullptr unless that server is running.
  kv::Server* get_database() const { return is_running() ? program->database.get() : nullptr; }
  Witness* get_witness() const { return is_running() ? program->witness.get() : nullptr; }

  NodeType type;
  size_t zone_index;
  Machine& machine;
  /// For a database node.
  Stream* stream = nullptr;
  /// Unique among all zones, or empty.
  std::string failure_domain;
  Process* process = nullptr;
  Program* program = nullptr;
  TimePoint start_time;
  /// The supervisor does not start the node before this time.
  TimePoint restart_time;
  /// The last time at which the node may have lost durable data. TimePoint::max() during damage.
  TimePoint damage_time;
  /// The disk's torn_write_count at the last start, and the last start at which it had grown.
  uint64_t torn_write_count = 0;
  std::optional<TimePoint> torn_write_start_time;
  /// The last time at which the node sent a SealResponse with is_end_uncertain.
  std::optional<TimePoint> uncertain_seal_time;
};

/// One database, from its creation to its deletion. A re-created name is another Stream.
struct Stream {
  bool is_active() const { return record.active.term != Term{} && !record.is_deleted; }

  std::string name;
  bool require_replica = true;
  /// The members and spare nodes. history.node_names has the same order.
  std::vector<Node*> nodes;
  /// The registry's newest value, or the tombstone.
  StreamRecord record;
  /// True from a rollback of the registry until the recovery of the record.
  bool is_rolled_back = false;
  /// The highest term that a witness has served.
  Term served_term;
  /// The log hosts that have stored the claim of each term.
  std::map<Term, std::set<std::string>> marking_hosts;
  /// The terms that adds and removals of witnesses have consumed.
  std::set<Term> consumed_terms;
  /// When each log host last acknowledged log.
  std::map<std::string, TimePoint> acknowledgement_times;
  /// From the last status of each log host and database node.
  std::map<std::string, Incarnation> reported_incarnations;
  /// True once the operator began to delete the stream.
  bool is_retired = false;
  checker::StreamHistory history;
  /// When the newest acknowledged write was sent.
  std::optional<TimePoint> last_commit_time;
};

/// The machines, and the production servers on them.
class Cluster {
 public:
  Cluster(World& world, Report& report, const Scenario& scenario);

  World& get_world() const { return world_; }
  Report& get_report() const { return report_; }
  const Scenario& get_scenario() const { return scenario_; }
  Machine& get_client_machine() const { return client_machine_; }

  std::deque<Node>& get_nodes() { return nodes_; }
  std::vector<Node*> list_nodes(NodeType type);
  /// Returns nullptr for an unknown name.
  Node* find_node(std::string_view name);

  std::deque<Stream>& get_streams() { return streams_; }
  /// Returns the streams that are not retired.
  std::vector<Stream*> list_live_streams();
  /// Returns nullptr if the registry never held that system_id.
  Stream* find_stream(SystemId system_id);
  /// Adds the database nodes of a stream that the operator has yet to create.
  Stream& add_stream(const std::string& name);
  /// Returns the primary and the replicas of the active configuration.
  std::vector<Node*> list_members(const Stream& stream);
  /// Returns the hosts of its listed witnesses, the owner first.
  std::vector<Node*> list_witness_hosts(const Stream& stream);

  /// Ends the process as SIGTERM does, then runs `on_stopped`.
  void stop_node(Node& node, Task on_stopped);
  /// Adds the counters of the running witnesses to the report.
  void collect_statistics();

  /// The operator has started a promotion with an override.
  bool has_forced_promotion = false;
  /// Optional. Set before the first process starts.
  SimulatedStore* store = nullptr;

 private:
  Node& add_node(NodeType type, const std::string& name, size_t zone_index,
                 std::optional<size_t> domain_index = std::nullopt);
  void supervise_nodes();
  void start_node(Node& node);
  Status start_witness(Node& node);
  Status start_database(Node& node);
  /// Returns a task that runs the destructors of the node's current process and ends it.
  Task create_exit_task(Node& node, Task on_exited);
  void handle_failure(Node& node, const Error& error);

  World& world_;
  Report& report_;
  const Scenario& scenario_;
  Machine& client_machine_;
  std::deque<Node> nodes_;
  std::deque<Stream> streams_;
};

}  // namespace walwitness::simulation
