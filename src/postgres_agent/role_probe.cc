#include "postgres_agent/role_probe.h"

#include "base/logging.h"
#include "postgres/primary_settings.h"
#include "postgres/session_options.h"
#include "postgres_control/rejoin/lock_file.h"

namespace walwitness::postgres {
namespace {

/// The module never holds this query.
constexpr std::string_view kStateQuery = R"(
SELECT pg_is_in_recovery(), current_setting('walwitness.version', true) <> '',
  current_setting('synchronous_standby_names'))";
/// The module lets it finish only when a client's read would.
constexpr std::string_view kReadQuery = "SELECT pg_is_in_recovery(), to_regclass('pg_class')";
/// Without the module, only the wait of a commit confirms a term.
constexpr std::string_view kCommitQuery =
    "SELECT pg_is_in_recovery(), pg_logical_emit_message(true, 'walwitness', '')";

constexpr std::string_view kSessionOptions =
    "-c walwitness.administrative=off -c walwitness.confirm_reads=on -c synchronous_commit=on";

/// A smart shutdown waits for the session, and only a new one shows that logins succeed.
constexpr Duration kSessionLifetime = std::chrono::seconds(15);

}  // namespace

RoleProbe::RoleProbe(EventLoop& loop, std::filesystem::path data_directory)
    : loop_(loop),
      data_directory_(std::move(data_directory)),
      start_timer_(loop.create_timer([this] { start_probe(); })),
      session_timer_(loop.create_timer([this] {
        if (!is_probing_) connection_.reset();
      })) {}

void RoleProbe::check_role(std::function<void(const ProbeResult&)> on_done) {
  const auto request = requests_.insert(requests_.end(), {std::move(on_done)});
  request->timer = loop_.create_timer([this, request] {
    const auto on_timeout = std::move(request->on_done);
    requests_.erase(request);
    on_timeout(timeout_result_);
  });
  request->timer->start(kRequestTimeout);
  if (!is_probing_) start_timer_->start({});
}

void RoleProbe::start_probe() {
  is_probing_ = true;
  timeout_result_ = {ServerRole::kDown, "the server does not answer"};
  for (Request& request : requests_) request.is_probed = true;
  const std::optional<LockFile> lock_file = read_lock_file(data_directory_);
  if (!lock_file || lock_file->address.empty() || lock_file->phase == LockFile::Phase::kStopping) {
    connection_.reset();
    return finish_probe({ServerRole::kDown, "the server accepts no connections"});
  }
  const bool is_reused = connection_ != nullptr;
  if (!is_reused) {
    session_timer_->start(kSessionLifetime);
    connection_ = std::make_unique<PqConnection>(
        loop_, PqOptions{lock_file->address,
                         {{"application_name", "walwitness_agent"},
                          {"sslmode", "prefer"},
                          {"options", make_session_options(kSessionOptions)}}});
  }
  connection_->execute(std::string(kStateQuery), [=, this](const Result<PqResult>& state) {
    if (state) return handle_state(*state);
    const ProbeResult result{ServerRole::kDown, state.error().message};
    connection_.reset();
    if (is_reused) return start_probe();
    if (std::exchange(login_error_, result.reason) != result.reason) {
      log_warning("health checks fail, because the agent cannot log in: {}", result.reason);
    }
    finish_probe(result);
  });
}

void RoleProbe::handle_state(const PqResult& state) {
  if (!std::exchange(login_error_, {}).empty()) log_info("health checks can log in again");
  const bool is_standby = state.get_text(0, 0) == "t";
  const bool has_module = state.get_text(0, 1) == "t";
  if (!is_standby && !has_module && parse_synchronous_term(state.get_text(0, 2)) == Term{}) {
    connection_.reset();
    return finish_probe({ServerRole::kNone, "synchronous_standby_names names no witness"});
  }
  timeout_result_ = {ServerRole::kNone, "the witness has not confirmed the term"};
  connection_->execute(std::string(is_standby || has_module ? kReadQuery : kCommitQuery),
                       [=, this](const Result<PqResult>& result) {
                         ProbeResult outcome{ServerRole::kNone};
                         if (!result) {
                           outcome.reason = result.error().message;
                         } else if ((result->get_text(0, 0) == "t") != is_standby) {
                           outcome.reason = "the server is being promoted";
                         } else {
                           outcome.role = is_standby ? ServerRole::kReplica : ServerRole::kPrimary;
                         }
                         // Only a new session loads a module that was configured meanwhile.
                         if (!has_module) connection_.reset();
                         finish_probe(outcome);
                       });
}

void RoleProbe::finish_probe(const ProbeResult& result) {
  is_probing_ = false;
  if (!session_timer_->is_started()) connection_.reset();
  while (!requests_.empty() && requests_.front().is_probed) {
    const auto on_done = std::move(requests_.front().on_done);
    requests_.pop_front();
    on_done(result);
  }
  if (!requests_.empty()) start_timer_->start({});
}

}  // namespace walwitness::postgres
