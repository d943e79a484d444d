#include "postgres_agent/restart_lock.h"

#include "base/check.h"
#include "base/logging.h"
#include "postgres_agent/restart_policy.h"
#include "postgres_control/commands/preload_lists.h"
#include "postgres_control/node/statements.h"
#include "protocol/failover_policy.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kMaxHoldDuration = std::chrono::minutes(5);
constexpr Duration kLockTimeout = std::chrono::seconds(2);
/// The high half of the key differs from that of the control lock.
constexpr std::string_view kLockStatements =
    "SET idle_session_timeout = '5min'; SELECT pg_try_advisory_lock(8602275993311014515)";

}  // namespace

bool RestartLock::acquire_for_restart(const Configuration& active, const StreamStatus& witness) {
  if (connection_) {
    const bool has_expired = client_.get_loop().get_time() >= expiry_time_;
    if (has_expired || has_finished_restart(witness, node_)) connection_.reset();
    return false;
  }
  if (!is_auto_failover_enabled(active) || !may_restart_standby(witness, node_)) return false;
  const Status status = acquire_lock(active);
  if (status) return true;
  connection_.reset();
  if (std::exchange(last_refusal_, status.error().message) != status.error().message) {
    log_info("node {}: its restart is deferred: {}", node_, last_refusal_);
  }
  return false;
}

Status RestartLock::acquire_lock(const Configuration& active) {
  RETURN_IF_ERROR(check_preload_restart(client_, active, *find_member(active.replicas, node_)));
  EventLoop& loop = client_.get_loop();
  connection_ =
      std::make_unique<PqConnection>(loop, make_admin_options(active, active.primary.address));
  expiry_time_ = loop.get_time() + kMaxHoldDuration;
  std::unique_ptr<Timer> timer;
  const auto send_request = [&](const Callback<PqResult>& on_done) {
    timer = loop.create_timer([this, on_done] {
      connection_.reset();
      on_done(make_error(ErrorCode::kTimeout, "the primary does not answer"));
    });
    timer->start(kLockTimeout);
    connection_->execute(std::string(kLockStatements), on_done);
  };
  ASSIGN_OR_RETURN(const PqResult result, client_.wait_for_result<PqResult>(send_request));
  timer.reset();
  if (result.get_text(0, 0) != "t") {
    return make_error(ErrorCode::kConflict, "another standby is restarting");
  }
  // The previous holder can have stopped its standby after the caller's status.
  ASSIGN_OR_RETURN(const StreamStatus witness, client_.get_stream_status(active));
  if (may_restart_standby(witness, node_)) return {};
  return make_error(ErrorCode::kConflict, "a failover needs it");
}

}  // namespace walwitness::postgres
