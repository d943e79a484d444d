#pragma once

#include <deque>

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/reconfiguration/status_snapshot.h"

namespace walwitness {

/// Finds out once, for many streams, which of their nodes are unreachable.
///
/// The first round asks every log host. The second adds the database nodes of each stream whose
/// primary no witness hears, and later ones repeat the probes that have failed. The logins to nodes
/// outside the primary's zone are queued, and overlap the rounds. Hundreds of logins at once can
/// delay each other past a timeout, and an override must not take that for a failure.
/// So the survey ends only after a round in which no further node has answered, and in which a
/// control login to a running node has succeeded. Without such a round, no failure is reported.
class NodeSurvey {
 public:
  /// With `expects_failures`, it begins with the second round, for all `streams`. The health of
  /// each log host is recorded in `cluster`. `on_done` runs in a later event.
  NodeSurvey(const ControlContext& context, ClusterState& cluster,
             std::vector<Configuration> streams, bool expects_failures, Task on_done);

  /// Returns true if every listed witness has answered, and one that serves hears the primary.
  bool is_committing(const Configuration& active) const;
  /// Has no entry for a node that was not probed.
  StatusSnapshot build_snapshot(const Configuration& active) const;
  /// The log hosts and the probed database nodes that have not answered.
  std::set<std::string> list_unreachable_nodes() const;

 private:
  struct Probe {
    const Configuration* active;
    Member node;
  };

  void start_round();
  void probe_hosts(Duration timeout);
  void probe_databases();
  void probe_database(const Probe& probe, Duration timeout, bool is_queued);
  void start_queued_probes();
  void start_control_login();
  void count_probe();
  void end_round();
  void finish_round_if_complete();

  ControlContext context_;
  ClusterState& cluster_;
  std::vector<Configuration> streams_;
  Task on_done_;
  std::map<std::string, Result<HostStatus>> hosts_;
  std::map<std::string, Result<DatabaseStatus>> databases_;
  size_t round_count_ = 0;
  size_t outstanding_count_ = 0;
  Duration timeout_;
  /// A repeated probe has succeeded, or a queued one has failed, since the round began.
  bool is_round_inconclusive_ = false;
  bool has_round_ended_ = false;
  bool has_control_failed_ = false;
  /// Nodes that are expected to answer.
  std::deque<Probe> queue_;
  size_t running_login_count_ = 0;
  /// The last database node that has answered.
  std::optional<Probe> control_probe_;
  /// Has no open connection at the start of a round.
  std::unique_ptr<NodeClient> control_nodes_;
  Lifetime lifetime_;
};

}  // namespace walwitness
