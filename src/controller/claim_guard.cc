#include "controller/claim_guard.h"

namespace walwitness {

ClaimGuard::ClaimGuard(const ControlContext& context, const ClusterState& cluster,
                       StreamRecord record, bool allow_data_loss, Callback<void> on_done)
    : context_(context),
      cluster_(cluster),
      record_(std::move(record)),
      allow_data_loss_(allow_data_loss),
      on_done_(std::move(on_done)),
      sealed_nodes_{record_.pending->primary, record_.pending->witness},
      poll_(context.loop, context.nodes.get_clients(), cluster.list_voters(),
            {make_stream_mark(record_), /*should_store=*/true}, [this](const Status& status) {
              if (status || (allow_data_loss_ && status.error().code == ErrorCode::kUnavailable)) {
                return seal_next_claim();
              }
              std::exchange(on_done_, {})(status);
            }) {
  cluster.refresh_addresses(record_.active);
}

void ClaimGuard::seal_next_claim() {
  std::erase_if(record_.superseded_claims, [&](const PendingConfiguration& claim) {
    return sealed_nodes_.contains(claim.primary) || sealed_nodes_.contains(claim.witness);
  });
  if (record_.superseded_claims.empty()) return std::exchange(on_done_, {})({});
  seal_member(record_.superseded_claims.back(), /*is_witness=*/true);
}

void ClaimGuard::seal_member(const PendingConfiguration& claim, bool is_witness) {
  const std::string& name = is_witness ? claim.witness : claim.primary;
  auto on_sealed = [this, claim, name, is_witness](const Result<SealResponse>& response) {
    if (!response && response.error().code == ErrorCode::kStaleTerm) {
      return std::exchange(on_done_, {})(make_error(response.error()));
    }
    if (!response && is_witness) return seal_member(claim, /*is_witness=*/false);
    if (response || allow_data_loss_) {
      sealed_nodes_.insert(name);
      return seal_next_claim();
    }
    std::exchange(on_done_, {})(make_error(
        ErrorCode::kUnavailable,
        "an interrupted attempt chose primary {} and log host {}, and neither can confirm that it "
        "never served ({}); wait for one of them, or use promote --allow-data-loss",
        claim.primary, claim.witness, response.error().message));
  };
  const NodeRecord* node = cluster_.find_node(name);
  if (!node) return on_sealed(make_error(ErrorCode::kUnavailable, "{} has no node record", name));
  context_.nodes.get_driver(is_witness ? DatabaseKind::kNative : record_.active.database)
      .seal({name, node->address}, {record_.active, record_.claimed_term},
            is_witness ? context_.options.probe_timeout : context_.options.request_timeout,
            lifetime_.guard(on_sealed));
}

}  // namespace walwitness
