#pragma once

#include "controller/controller.h"
#include "controller/database/node_client.h"
#include "operator/operations.h"
#include "tests/simulation/postgres/server.h"
#include "tests/simulation/simulated_store.h"
#include "witness/witness.h"

namespace walwitness::simulation {

inline const std::string kPostgresStream = "ledger";

/// Returns the settings that every server has.
const ServerSettings& get_fixed_settings();
/// Returns the settings of `node` as a standby of `active`.
ServerSettings make_standby_settings(const Configuration& active, const std::string& node);

/// A machine with one process, which a supervisor restarts.
struct PostgresNode {
  enum class Type : uint8_t { kWitness, kDatabase, kController };

  const std::string& get_name() const { return machine.get_name(); }
  bool is_running() const { return process != nullptr && process->is_alive(); }
  /// Returns nullptr unless it is a database node that runs.
  Server* find_server() const { return is_running() ? server : nullptr; }

  Type type;
  std::string zone;
  Machine& machine;
  Process* process = nullptr;
  Server* server = nullptr;
  /// The supervisor does not start the node before this time.
  TimePoint restart_time;
  /// nullopt for a database node without data.
  std::optional<ServerFiles> files;
  ServerBehavior behavior;
};

/// One stream on the production witnesses, controllers and commands, with models of PostgreSQL.
class Deployment {
 public:
  Deployment(World& world, Report& report, bool uses_two_witnesses, bool uses_object_store = false,
             bool has_parallel_flush = false);
  ~Deployment();

  /// Returns nullptr for an unknown name.
  PostgresNode* find_node(const std::string& name);
  std::vector<PostgresNode*> list_nodes(PostgresNode::Type type);
  /// Returns nullptr unless the configured primary runs, and has left recovery.
  Server* find_primary();
  void promote(const PromoteRequest& request);
  void move_stream(const std::string& host);

  World& world;
  Report& report;
  RowOracle oracle{report};
  std::deque<PostgresNode> nodes;
  /// The registry's newest value.
  StreamRecord record;
  /// Optional. Follows each change of `record`.
  std::function<void()> on_record_changed;
  /// Optional. Follows the activation of a term that may have lost commits.
  std::function<void()> on_override;
  bool has_forced_promotion = false;
  /// True while the operator's promotions may lose commits.
  bool allows_data_loss = false;
  /// The promote commands that are running.
  size_t promotion_count = 0;
  size_t failed_promotion_count = 0;
  /// Runs the operator's commands and the agents' requests.
  Process& operator_process;
  NodeClient* witnesses = nullptr;
  std::optional<SimulatedStore> store;

 private:
  PostgresNode& add_node(PostgresNode::Type type, const std::string& name, size_t zone_index);
  void add_databases(size_t zone_count);
  void create_stream(uint64_t witness_count, bool has_parallel_flush);
  void handle_registry_change(const RegistryEntry& entry);
  void supervise_nodes();
  void start_node(PostgresNode& node);
  ReconfigurationOptions make_options(Process& process) const;

  DurationRange cross_zone_latency_;
  ControllerOptions controller_options_;
  Operator* operator_ = nullptr;
};

}  // namespace walwitness::simulation
