#pragma once

#include "controller/controller.h"
#include "controller/database/node_client.h"
#include "operator/operations.h"
#include "tests/simulation/postgres/cost_model.h"
#include "tests/simulation/postgres/server.h"

namespace walwitness::simulation {

struct FleetOptions {
  size_t stream_count = 400;
  size_t controller_core_count = 2;
  /// Multiplies the controller's CPU time per login, so that a small fleet loads it like a large
  /// one.
  int controller_slowdown = 1;
  bool is_tracing = false;
};

/// What the controller and the nodes did in a period without a fault, per second.
struct SteadyCosts {
  double controller_core_count = 0;
  double controller_login_rate = 0;
  /// In the whole period, which can be slightly longer than requested.
  uint64_t controller_login_count = 0;
  double controller_query_rate = 0;
  /// Of the standby that had the most, from all clients.
  double standby_login_rate = 0;
  /// The most streams without a promotable standby in any second.
  size_t unprotected_count = 0;
};

/// Many streams of PostgreSQL on the production witnesses and controller, with a CostModel. The
/// primaries are in one zone, and each has a standby in two others. 40 primaries or 80 standbys
/// share 8 cores.
class Fleet {
 public:
  /// Returns once every stream commits, and a new controller has started.
  explicit Fleet(const FleetOptions& options);
  ~Fleet();

  /// Returns the time until every stream has a promotable standby, or nullopt after `timeout`.
  std::optional<Duration> wait_for_protection(Duration timeout);
  SteadyCosts measure_steady_costs(Duration duration);
  /// Both cut off the power, and return the sorted times until each affected stream's next commit.
  /// A stream without one within `timeout` is omitted.
  std::vector<Duration> lose_primaries(size_t count, Duration timeout);
  std::vector<Duration> lose_log_host(Duration timeout);
  /// Cuts off the power of every machine in the home zone, including the controller's.
  void lose_home_zone();
  /// Runs the command in the east zone. Returns the sorted times until each stream's first commit
  /// on another primary, followed by the duration of the command.
  std::vector<Duration> evacuate(const EvacuateRequest& request, Duration timeout);
  /// Replaces the controller by one without connections, after `delay`.
  void replace_controller(Duration delay);
  std::string get_violation() const { return report_.get_result().violation; }

 private:
  struct Database {
    Machine& machine;
    ServerFiles files;
    Server* server = nullptr;
  };
  struct Stream {
    std::string name;
    RowOracle oracle;
    std::deque<Database> databases;
    Configuration active;
  };

  Machine& add_machine(const std::string& name, const std::string& zone, Processor& processor);
  void add_log_host(const std::string& name, const std::string& zone);
  void add_stream(size_t index);
  void start_controller();
  void handle_registry_change(const RegistryEntry& entry);
  void write_rows();
  size_t count_unprotected_streams();
  std::vector<Duration> wait_for_commits(const std::vector<Stream*>& streams, Duration timeout);

  const FleetOptions options_;
  World world_;
  Report report_;
  CostModel costs_;
  ServerBehavior behavior_;
  std::map<std::string, Processor> processors_;
  std::vector<Machine*> machines_;
  /// By zone: the machines of the log hosts and the controller.
  std::map<std::string, std::vector<Machine*>> service_machines_;
  std::vector<Member> hosts_;
  std::map<std::string, Stream> streams_;
  /// Rows are written at a high rate only for these.
  std::vector<Stream*> observed_streams_;
  NodeClient* observer_ = nullptr;
};

/// Runs each case on one fleet, and prints a table.
Status report_fleet(const FleetOptions& options);
/// Evacuates the home zone of one fleet, and of another after that zone's loss.
Status report_evacuation(const FleetOptions& options, size_t concurrency);

}  // namespace walwitness::simulation
