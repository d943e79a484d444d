#pragma once

#include <string>

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// What stands in the way of making one node the primary, with one log host as its witness. Each
/// text names the cause and its fix, and is empty if there is no problem.
struct CandidateReadiness {
  /// Applies with any log host.
  std::string node_problem;
  /// Another log host may work with the same node.
  std::string host_problem;
  /// What the node has applied, or 0 if it did not answer.
  Lsn replay_lsn;
  /// The node has answered, and reaches neither the log host nor any of `other_hosts`.
  bool is_isolated = false;
  /// See NodeReadiness.
  bool needs_slot_copies = false;
  PendingRestart restart;

  bool is_ready() const { return node_problem.empty() && host_problem.empty(); }
};

/// The status of all of a host's streams must fit in one frame.
inline constexpr size_t kMaxProblemBytes = kKiB;

/// Returns what a database node's answer shows about the node, whichever log host it would get.
CandidateReadiness summarize_node_answer(const Result<NodeReadiness>& answer);

/// Shortens the texts of `report` alike, so that it fits in one frame, as does the status of the
/// log host that repeats them.
void limit_problem_texts(ReportReadiness& report);

/// Tries what a term with the given primary and witness would need, over fresh connections: from
/// this process to the node, and between the two. For a replica, both also connect to the active
/// witness. It fences nothing, and leaves no change behind. A problem predicts a failure, but does
/// not prove it: if commits already wait and no candidate is ready, an attempt is still worth
/// making.
class CandidateCheck {
 public:
  /// `node` is a replica or the primary of `active`. An empty `host` checks only the node.
  /// `on_done` runs within `timeout`, never inside the constructor, and may destroy the check.
  CandidateCheck(const ControlContext& context, const ClusterState& cluster,
                 const Configuration& active, const Member& node, const std::string& host,
                 Duration timeout, std::function<void(CandidateReadiness)> on_done,
                 const std::vector<NodeRecord>& other_hosts = {});

 private:
  void handle_node_answer(const Result<NodeReadiness>& answer);
  void handle_host_answer(const Result<NodeReadiness>& answer);
  void count_answer();

  const std::string host_;
  std::set<std::string> other_hosts_;
  std::function<void(CandidateReadiness)> on_done_;
  CandidateReadiness result_;
  int outstanding_count_ = 1;
  Lifetime lifetime_;
};

}  // namespace walwitness
