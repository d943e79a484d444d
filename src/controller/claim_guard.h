#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "registry/mark_poll.h"

namespace walwitness {

/// Makes a claim safe although the registry may be rolled back, before or after it.
///
/// The claim's mark is stored on a quorum of log hosts, where a claim from an older record meets
/// it. A record from between a claim and its activation passes that check, so one member of each
/// superseded claim is sealed too: it refuses if that term became active, and else never serves it.
/// Destruction abandons the guard.
class ClaimGuard {
 public:
  /// `record` holds the claim. With `allow_data_loss`, only a refusal is an error, and silence is
  /// not. `on_done` may destroy the guard.
  ClaimGuard(const ControlContext& context, const ClusterState& cluster, StreamRecord record,
             bool allow_data_loss, Callback<void> on_done);

 private:
  void seal_next_claim();
  void seal_member(const PendingConfiguration& claim, bool is_witness);

  ControlContext context_;
  const ClusterState& cluster_;
  StreamRecord record_;
  const bool allow_data_loss_;
  Callback<void> on_done_;
  /// Nodes that have promised the claimed term, or must do so before its activation.
  std::set<std::string> sealed_nodes_;
  MarkPoll poll_;
  Lifetime lifetime_;
};

}  // namespace walwitness
