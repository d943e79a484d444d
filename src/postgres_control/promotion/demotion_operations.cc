#include "postgres_control/promotion/demotion_operations.h"

#include "base/logging.h"
#include "postgres/module_protocol.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/promotion/demotion_plans.h"

namespace walwitness::postgres {
namespace {

using StateHandler = std::function<void(const NodeState&)>;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);

// The timeouts of the login and of the shutdown count from the reload that has repointed the node.
constexpr std::string_view kReceiverQuery = R"(
SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE conninfo ~ 'walwitness_handover'),
  now() > pg_conf_load_time() + interval '10 s', now() > pg_conf_load_time() + interval '120 s')";

constexpr std::string_view kSenderQuery = R"(
SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'walwitness_handover'
  AND state IN ('catchup', 'streaming')))";

/// Reads the state of another node, without its control lock. The timeout is fixed, so that
/// kTimeout never stands for the end of context.session.
void read_peer_state(const OperationContext& context, const Configuration& configuration,
                     const Member& peer, Callback<NodeState> on_done) {
  const Callback<NodeState> on_state = context.session.guard(std::move(on_done));
  NodeSession& session = context.sessions.open_session(
      make_admin_options(configuration, peer.address), context.timeout / 2,
      [on_state](Error error) { on_state(make_error(std::move(error))); });
  session.read_state(
      [on_state, &session](const NodeState& state) { session.finish(on_state, state); });
}

void repeat_after_interval(const OperationContext& context, const Configuration& configuration,
                           const StateHandler& on_done) {
  context.session.run_after(kPollInterval, [=] {
    context.session.read_state(
        [=](const NodeState& state) { receive_final_log(context, configuration, state, on_done); });
  });
}

/// `is_running` means that the demoted node has not begun its shutdown.
void check_receiver(const OperationContext& context, const Configuration& configuration,
                    bool is_running, const StateHandler& on_done) {
  NodeSession& session = context.session;
  session.run_query(std::string(kReceiverQuery), [=, &session](const PqResult& result) {
    const bool is_streaming = result.get_text(0, 0) == "t";
    if (!is_streaming && !is_running) return session.read_state(on_done);
    if (result.get_text(0, is_streaming ? 2 : 1) == "t") {
      log_warning("stream {}: {} is promoted without the end of the log of {}, which {}",
                  configuration.stream, context.node.name, find_demoted_node(configuration)->name,
                  is_streaming ? "does not shut down" : "does not accept its replication login");
      return session.read_state(on_done);
    }
    repeat_after_interval(context, configuration, on_done);
  });
}

}  // namespace

void receive_final_log(const OperationContext& context, const Configuration& configuration,
                       const NodeState& state, const StateHandler& on_done) {
  const Member* demoted_node = find_demoted_node(configuration);
  if (!demoted_node || !state.is_in_recovery) return on_done(state);
  const Member source = *demoted_node;
  read_peer_state(context, configuration, source, [=](const Result<NodeState>& peer) {
    NodeSession& session = context.session;
    if (!peer && peer.error().code == ErrorCode::kTimeout) return session.read_state(on_done);
    // A server that is shutting down refuses connections, and keeps its WAL senders.
    if (!peer) return check_receiver(context, configuration, /*is_running=*/false, on_done);
    if (!is_awaiting_demotion(configuration, source.name, *peer) ||
        peer->metadata.timeline != state.metadata.timeline) {
      return session.read_state(on_done);
    }
    const Result<Statements> repoint =
        plan_repoint(configuration, kHandoverApplicationName,
                     make_database_source(configuration, source), state);
    if (!repoint) return session.fail(repoint.error());
    if (repoint->empty()) {
      return check_receiver(context, configuration, /*is_running=*/true, on_done);
    }
    Statements statements = plan_log_marker(/*has_unverified_log=*/true);
    statements.insert(statements.end(), repoint->begin(), repoint->end());
    session.run_statements(statements,
                           [=] { repeat_after_interval(context, configuration, on_done); });
  });
}

void wait_for_successor(const OperationContext& context, const Configuration& configuration,
                        const std::function<void(bool may_demote)>& on_done) {
  read_peer_state(context, configuration, configuration.primary, [=](const auto& successor) {
    if (!successor || !successor->is_in_recovery) return on_done(!successor);
    NodeSession& session = context.session;
    session.run_query(std::string(kSenderQuery), [=, &session](const PqResult& result) {
      if (result.get_text(0, 0) == "t") return on_done(true);
      session.run_after(kPollInterval,
                        [=] { wait_for_successor(context, configuration, on_done); });
    });
  });
}

}  // namespace walwitness::postgres
