#pragma once

#include "postgres_control/patroni/patroni.h"

namespace walwitness::postgres {

/// Implements DatabaseDriver::supervise_cluster_manager. It acts through Patroni's failover key,
/// so every promotion still runs the hook.
class PatroniSupervisor {
 public:
  PatroniSupervisor(EventLoop& loop, Registry& registry, DatabaseDriver& driver)
      : loop_(loop), registry_(registry), driver_(driver) {}

  void start_round(const Configuration& configuration, const Callback<void>& on_done);

 private:
  struct Election {
    /// The last time at which the election had a leader, a new candidate or was paused.
    TimePoint progress_time;
    /// The last leader or candidate.
    std::string last_node;
  };

  void update_witness_member(const Configuration& configuration);
  void check_leader(const Configuration& configuration, const PatroniCluster& cluster,
                    const Callback<void>& on_done);
  void remove_leader(const Configuration& configuration, const PatroniCluster& cluster,
                     const Callback<void>& on_done);
  void check_election(const Configuration& configuration, const PatroniCluster& cluster,
                      const Callback<void>& on_done);
  /// Writes the failover key, unless it has changed since `cluster` was read.
  void request_failover(const Configuration& configuration, const PatroniCluster& cluster,
                        const std::string& candidate, const Callback<void>& on_done);

  EventLoop& loop_;
  Registry& registry_;
  DatabaseDriver& driver_;
  /// By stream.
  std::map<std::string, Election> elections_;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
