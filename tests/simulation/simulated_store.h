#pragma once

#include "controller/controller.h"
#include "tests/environment/object_server.h"
#include "tests/simulation/offload_oracle.h"
#include "witness/witness.h"

namespace walwitness::simulation {

/// A seed's object store, with its parameters, its faults and its checks.
class SimulatedStore {
 public:
  /// Must be created after the other observer of the registry. The logs of a seed have about
  /// `typical_log_bytes`.
  SimulatedStore(World& world, Report& report, uint64_t typical_log_bytes);

  /// Gives the witness a client that `process` owns.
  void configure_witness(WitnessOptions& options, Process& process);
  void configure_controller(ControllerOptions& options) const;

  /// Injects faults at random times. `may_lose_object` is asked before each loss of data.
  void start_faults(std::function<bool()> may_lose_object);
  void stop_faults();

  ObjectServer& get_server() { return server_; }
  OffloadOracle& get_oracle() { return oracle_; }

 private:
  void inject_periodically();
  void inject_fault();
  void lose_object();

  World& world_;
  Random& random_;
  Report& report_;
  ObjectServer server_;
  const ObjectServerOptions healthy_options_;
  /// Between two faults.
  ObjectServerOptions base_options_ = healthy_options_;
  const uint64_t object_bytes_;
  const uint64_t lag_bytes_;
  const uint64_t budget_bytes_;
  const Duration record_interval_;
  const Duration fault_interval_;
  OffloadOracle oracle_;
  std::vector<const Machine*> hosts_;
  /// Empty unless faults are being injected.
  std::function<bool()> may_lose_object_;
  /// Only the newest fault is undone by its timer, together with all earlier ones.
  uint64_t fault_count_ = 0;
};

}  // namespace walwitness::simulation
