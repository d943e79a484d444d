#include "postgres_control/node/node_session.h"

#include <algorithm>

#include "base/units.h"
#include "postgres_control/node/control_lock.h"

namespace walwitness::postgres {
namespace {

/// An idle connection delays the smart shutdown of a node that nobody queries.
constexpr Duration kIdleTimeout = std::chrono::seconds(5);
/// Long enough for a promotion. A session of template1 delays CREATE DATABASE.
constexpr Duration kBlockedDuration = std::chrono::seconds(10);
/// A standby cancels a statement whose snapshot delays replay.
constexpr std::string_view kRecoveryConflictState = "40001";
constexpr std::string_view kTooManyConnectionsState = "53300";

}  // namespace

NodeSession::NodeSession(SessionPool& pool, PqOptions options, Duration timeout,
                         FailureHandler on_failed)
    : pool_(pool),
      options_(std::move(options)),
      deadline_(pool.loop_.get_time() + timeout),
      on_failed_(std::move(on_failed)),
      uses_other_database_(pool.blocked_until_[options_.address] > pool.loop_.get_time()),
      connection_(uses_other_database_ ? nullptr : pool.take_connection(options_)),
      may_reconnect_(connection_ != nullptr || uses_other_database_),
      timeout_timer_(pool.loop_.create_timer([this, timeout] {
        connection_.reset();
        if (!has_answered_) {
          pool_.blocked_until_[options_.address] =
              uses_other_database_ ? TimePoint{} : pool_.loop_.get_time() + kBlockedDuration;
        }
        fail({ErrorCode::kTimeout, fmt::format("PostgreSQL at {} did not finish a request in {}",
                                               options_.address, format_duration(timeout))});
      })) {
  if (!connection_) connection_ = open_connection();
  timeout_timer_->start(timeout);
}

void NodeSession::run_query(std::string text, std::function<void(const PqResult&)> on_result) {
  auto on_done = [this, text, on_result = std::move(on_result)](const Result<PqResult>& result) {
    if (std::exchange(may_reconnect_, false) && connection_->has_failed()) {
      // pg_hba.conf may not admit the other database.
      if (std::exchange(uses_other_database_, false)) pool_.blocked_until_.erase(options_.address);
      connection_ = open_connection();
      return run_query(text, on_result);
    }
    if (connection_->has_failed() && connection_->get_sqlstate() == kTooManyConnectionsState &&
        !std::exchange(is_wal_sender_, true)) {
      connection_ = open_wal_sender();
      return run_query(text, on_result);
    }
    if (!connection_->has_failed() && connection_->get_sqlstate() == kRecoveryConflictState) {
      return run_query(text, on_result);
    }
    has_answered_ = true;
    result ? on_result(*result) : fail(result.error());
  };
  connection_->execute(std::move(text), guard(std::move(on_done)));
}

void NodeSession::run_statements(Statements statements, Task on_done) {
  if (statements.empty()) return on_done();
  std::string first = std::move(statements.front());
  statements.erase(statements.begin());
  run_query(std::move(first), [=, this](const PqResult&) { run_statements(statements, on_done); });
}

void NodeSession::read_state(std::function<void(const NodeState&)> on_state) {
  query_state("", std::move(on_state));
}

void NodeSession::lock_and_read_state(std::function<void(const NodeState&)> on_state) {
  holds_lock_ = true;
  query_state(std::string(get_lock_statements()), std::move(on_state));
}

void NodeSession::query_state(const std::string& prefix,
                              std::function<void(const NodeState&)> on_state) {
  run_query(prefix + std::string(get_state_query()),
            [this, on_state = std::move(on_state)](const PqResult& result) {
              const Result<NodeState> state = parse_state(result);
              is_node_stopping_ = state && state->is_shutting_down;
              state ? read_replay_timeline(*state, on_state) : fail(state.error());
            });
}

void NodeSession::read_replay_timeline(NodeState state,
                                       std::function<void(const NodeState&)> on_state) {
  if (!has_passed_replay_timeline(state)) return on_state(state);
  const auto& [incarnation, known_timeline] = pool_.replay_timelines_[options_.address];
  if (incarnation == state.incarnation && known_timeline == state.metadata.timeline) {
    state.replay_timeline = known_timeline;
    return on_state(state);
  }
  replication_connection_ = open_wal_sender();
  auto on_system = [=, this](const Result<PqResult>& result) mutable {
    if (!result) return fail(result.error());
    const Result<TimelineId> timeline = parse_timeline_id(result->get_text(0, 1));
    if (!timeline) return fail(timeline.error());
    replication_connection_.reset();
    state.replay_timeline = *timeline;
    pool_.replay_timelines_[options_.address] = {state.incarnation, *timeline};
    on_state(state);
  };
  replication_connection_->execute("IDENTIFY_SYSTEM", std::move(on_system));
}

PqOptions NodeSession::get_connection_options() const {
  PqOptions options = options_;
  std::string& database = options.parameters["dbname"];
  if (uses_other_database_) database = database == "template1" ? "postgres" : "template1";
  return options;
}

std::unique_ptr<PqConnection> NodeSession::open_connection() const {
  return std::make_unique<PqConnection>(pool_.loop_, get_connection_options());
}

std::unique_ptr<PqConnection> NodeSession::open_wal_sender() const {
  PqOptions options = get_connection_options();
  options.parameters["replication"] = "database";
  return std::make_unique<PqConnection>(pool_.loop_, std::move(options));
}

void NodeSession::run_after(Duration delay, Task task) {
  delay_timer_ = pool_.loop_.create_timer(std::move(task));
  delay_timer_->start(delay);
}

Duration NodeSession::get_remaining_time() const {
  return deadline_ - pool_.loop_.get_time();
}

void NodeSession::fail(Error error) {
  const FailureHandler on_failed = std::move(on_failed_);
  release();
  on_failed(std::move(error));
}

void NodeSession::release() {
  if (is_node_stopping_) {
    pool_.idle_connections_.erase(options_.address);
  } else if (connection_ && connection_->is_idle() && !connection_->has_failed() &&
             !is_wal_sender_ && !should_close_ && !uses_other_database_) {
    if (holds_lock_) connection_->execute(std::string(get_unlock_statements()), [](const auto&) {});
    pool_.store_connection(options_, std::move(connection_));
  }
  std::list<NodeSession>& sessions = pool_.sessions_;
  sessions.erase(std::ranges::find(sessions, this, [](NodeSession& session) { return &session; }));
}

SessionPool::SessionPool(EventLoop& loop)
    : loop_(loop), idle_timer_(loop.create_timer([this] { close_idle_connections(); })) {}

NodeSession& SessionPool::open_session(PqOptions options, Duration timeout,
                                       NodeSession::FailureHandler on_failed) {
  return sessions_.emplace_back(*this, std::move(options), timeout, std::move(on_failed));
}

std::unique_ptr<PqConnection> SessionPool::take_connection(const PqOptions& options) {
  for (auto [entry, end] = idle_connections_.equal_range(options.address); entry != end; ++entry) {
    if (entry->second.options.parameters != options.parameters) continue;
    auto connection = std::move(idle_connections_.extract(entry).mapped().connection);
    // Otherwise a failover could promote a node to which no witness can connect.
    return connection->has_revoked_server() ? nullptr : std::move(connection);
  }
  return nullptr;
}

void SessionPool::store_connection(const PqOptions& options,
                                   std::unique_ptr<PqConnection> connection) {
  idle_connections_.emplace(options.address,
                            IdleConnection{options, std::move(connection), loop_.get_time()});
  if (!idle_timer_->is_started()) idle_timer_->start(kIdleTimeout);
}

void SessionPool::close_idle_connections() {
  std::erase_if(idle_connections_, [&](const auto& entry) {
    return entry.second.release_time + kIdleTimeout <= loop_.get_time();
  });
  if (!idle_connections_.empty()) idle_timer_->start(kIdleTimeout);
}

}  // namespace walwitness::postgres
