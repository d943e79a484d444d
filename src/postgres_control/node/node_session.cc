#include "postgres_control/node/node_session.h"

#include "base/units.h"
#include "postgres_control/node/control_lock.h"

namespace walwitness::postgres {
namespace {

/// Long enough for a promotion. A session of template1 delays CREATE DATABASE.
constexpr Duration kBlockedDuration = std::chrono::seconds(10);
/// A standby cancels a statement whose snapshot delays replay.
constexpr std::string_view kRecoveryConflictState = "40001";
constexpr std::string_view kTooManyConnectionsState = "53300";
/// Planning is three quarters of the state query's cost, so each connection prepares it.
constexpr std::string_view kStateStatement = "EXECUTE walwitness_state";

/// `text` ends with kStateStatement. The result can be repeated, because a failed query may or may
/// not have prepared the statement.
std::string insert_preparation(std::string_view text) {
  text.remove_suffix(kStateStatement.size());
  return fmt::format("{}DEALLOCATE ALL; PREPARE walwitness_state AS{}; {}", text, get_state_query(),
                     kStateStatement);
}

}  // namespace

NodeSession::NodeSession(SessionPool& pool, PqOptions options, Duration timeout,
                         FailureHandler on_failed)
    : pool_(pool),
      options_(std::move(options)),
      timeout_(timeout),
      on_failed_(std::move(on_failed)),
      timeout_timer_(pool.loop_.create_timer([this] { handle_timeout(); })) {
  restart_timeout();
}

void NodeSession::restart_timeout() {
  deadline_ = pool_.loop_.get_time() + timeout_;
  timeout_timer_->start(timeout_);
}

void NodeSession::acquire_connection(const Task& on_acquired) {
  const SessionPool::Blockage blockage = pool_.blockages_[options_.address];
  const TimePoint now = pool_.loop_.get_time();
  uses_other_database_ = now < blockage.end_time || (holds_lock_ && now < blockage.lock_end_time);
  const PqOptions options = get_connection_options();
  connection_ = pool_.connections_.take_connection(options);
  may_reconnect_ = connection_ != nullptr || uses_other_database_;
  if (connection_) return on_acquired();
  const Task retry = guard([this, on_acquired] { acquire_connection(on_acquired); });
  if (pool_.connections_.wait_for_late_answer(options, holds_lock_, retry)) return;
  NodeSession*& first = pool_.logins_[{options.address, uses_other_database_}];
  // The first answer to a session that takes the lock can follow a long wait for it.
  if (first && (holds_lock_ || !first->holds_lock_) &&
      first->connection_->get_server_parameter("server_version").empty()) {
    return first->login_waiters_.push_back(retry);
  }
  if (!first) {
    first = this;
    login_key_ = {options.address, uses_other_database_};
  }
  connection_ = open_connection();
  on_acquired();
}

void NodeSession::end_login() {
  if (login_key_) pool_.logins_.erase(*std::exchange(login_key_, std::nullopt));
  for (Task& waiter : std::exchange(login_waiters_, {})) pool_.loop_.defer(std::move(waiter));
}

void NodeSession::handle_timeout() {
  has_timed_out_ = true;
  if (answered_texts_.empty() && uses_other_database_) {
    pool_.blockages_.erase(options_.address);
  } else if (answered_texts_.empty()) {
    SessionPool::Blockage& blockage = pool_.blockages_[options_.address];
    (holds_lock_ ? blockage.lock_end_time : blockage.end_time) =
        pool_.loop_.get_time() + kBlockedDuration;
  }
  fail({ErrorCode::kTimeout, fmt::format("PostgreSQL at {} did not finish a request in {}",
                                         options_.address, format_duration(timeout_))});
}

void NodeSession::run_query(std::string text, std::function<void(const PqResult&)> on_result) {
  if (!connection_) return acquire_connection([=, this] { run_query(text, on_result); });
  const bool should_prepare = text.ends_with(kStateStatement) && !connection_->is_prepared();
  auto on_done = [=, this, on_result = std::move(on_result)](const Result<PqResult>& result) {
    if (result && should_prepare) connection_->mark_prepared();
    if (std::exchange(may_reconnect_, false) && connection_->has_failed()) {
      // pg_hba.conf may not admit the other database.
      if (std::exchange(uses_other_database_, false)) pool_.blockages_.erase(options_.address);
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
    end_login();
    if (answered_texts_.insert(std::hash<std::string>{}(text)).second) restart_timeout();
    result ? on_result(*result) : fail(result.error());
  };
  connection_->execute(should_prepare ? insert_preparation(text) : text, guard(std::move(on_done)));
}

void NodeSession::run_statements(Statements statements, Task on_done) {
  if (statements.empty()) return on_done();
  std::string first = std::move(statements.front());
  statements.erase(statements.begin());
  run_query(std::move(first), [=, this](const PqResult&) { run_statements(statements, on_done); });
}

void NodeSession::read_state(std::function<void(const NodeState&)> on_state) {
  may_answer_late_ |= !connection_;
  query_state("", std::move(on_state));
}

void NodeSession::lock_and_read_state(std::function<void(const NodeState&)> on_state) {
  holds_lock_ = true;
  may_answer_late_ = !connection_;
  query_state(std::string(get_lock_statements()),
              [this, on_state = std::move(on_state)](const NodeState& state) {
                may_answer_late_ = false;
                on_state(state);
              });
}

void NodeSession::query_state(const std::string& prefix,
                              std::function<void(const NodeState&)> on_state) {
  run_query(prefix + std::string(kStateStatement),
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
  end_login();
  const bool is_reusable =
      connection_ && !connection_->has_failed() && !is_wal_sender_ && !should_close_;
  if (is_node_stopping_) {
    pool_.connections_.close_connections(options_.address);
  } else if (is_reusable && connection_->is_idle() && !uses_other_database_) {
    if (holds_lock_) connection_->execute(std::string(get_unlock_statements()), [](const auto&) {});
    pool_.connections_.store_connection(options_, std::move(connection_));
  } else if (is_reusable && !connection_->is_idle() && has_timed_out_ && may_answer_late_) {
    // Any other statement is canceled by closing its connection.
    if (holds_lock_) connection_->execute(std::string(get_unlock_statements()), [](const auto&) {});
    auto on_answer = [&pool = pool_, address = options_.address, is_kept = !uses_other_database_] {
      if (is_kept) pool.blockages_.erase(address);
      return is_kept;
    };
    const bool may_await_lock =
        holds_lock_ && !connection_->get_server_parameter("server_version").empty();
    pool_.connections_.store_late_connection(get_connection_options(), std::move(connection_),
                                             may_await_lock, std::move(on_answer));
  }
  pool_.sessions_.extract(this);
}

void SessionPool::copy_replay_timeline(const SessionPool& other, const std::string& address) {
  const auto entry = other.replay_timelines_.find(address);
  if (entry != other.replay_timelines_.end()) replay_timelines_.insert(*entry);
}

NodeSession& SessionPool::open_session(PqOptions options, Duration timeout,
                                       NodeSession::FailureHandler on_failed) {
  auto session =
      std::make_unique<NodeSession>(*this, std::move(options), timeout, std::move(on_failed));
  const NodeSession* key = session.get();
  return *(sessions_[key] = std::move(session));
}

}  // namespace walwitness::postgres
