#include "postgres/primary_monitor.h"

#include <fmt/ranges.h>

#include "base/logging.h"
#include "base/units.h"
#include "postgres/naming.h"
#include "postgres/slot_synchronization.h"

namespace walwitness::postgres {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr Duration kCheckTimeout = std::chrono::seconds(10);
/// For this long after it has found an asynchronous primary, a monitor checks at each tick, because
/// the attach command is about to change that, and waits for the result.
constexpr Duration kAttachDuration = std::chrono::seconds(15);
/// The first check can precede the reload of the other sessions, and the flush of their commits.
constexpr int kRequiredCheckCount = 2;
constexpr std::string_view kQueryCanceledState = "57014";
constexpr std::string_view kActivityQuery =
    "SELECT current_setting('walwitness.postmaster_activity', true)";

/// Keeps `slot` at the SQL expression `lsn` while the condition `is_needed` holds. The slot is
/// created only beside the slot of `witness_name`, so that a witness does not undo the
/// cleanup of a node that was detached or demoted.
std::string build_slot_commands(std::string_view slot, std::string_view is_needed,
                                std::string_view witness_name, std::string_view lsn) {
  return fmt::format(
      R"(SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
           WHERE slot_name = '{0}' AND (restart_lsn IS NULL OR wal_status = 'lost' OR NOT ({3}));
         SELECT pg_create_physical_replication_slot('{0}', true) FROM pg_replication_slots
           WHERE slot_name = '{1}' AND ({3})
             AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{0}');
         SELECT pg_replication_slot_advance(slot_name, lsn)
           FROM pg_replication_slots, (SELECT ({2})::pg_lsn) AS target (lsn)
           WHERE slot_name = '{0}' AND restart_lsn < lsn;)",
      slot, witness_name, lsn, is_needed);
}

/// Commits continue without a disconnected witness, so until a controller removes it, its slot
/// would fill the primary's disk. So would the slots that it advances, if it is the owner.
std::string build_limit_command(Lsn limit_lsn) {
  return fmt::format(
      R"(SELECT pg_replication_slot_advance(slot_name, '{0}') FROM pg_replication_slots
           WHERE starts_with(slot_name, '{1}') AND NOT active AND restart_lsn < '{0}' AND EXISTS (
             SELECT FROM pg_replication_slots WHERE slot_name ~ '^{1}[0-9]' AND NOT active);)",
      format_lsn(limit_lsn), kNamePrefix);
}

}  // namespace

PrimaryMonitor::PrimaryMonitor(ClusterView& cluster, PqOptions options, PqOptions term_options,
                               AdmissionProbe& admission, Task on_answered)
    : cluster_(cluster),
      witness_name_(cluster.get_own_name()),
      options_(std::move(options)),
      term_options_(std::move(term_options)),
      admission_(admission),
      on_answered_(std::move(on_answered)) {
  if (cluster.get_stream().is_primary_asynchronous()) {
    attach_deadline_ = cluster.get_stream().get_loop().get_time() + kAttachDuration;
  }
  start_check();
}

void PrimaryMonitor::handle_tick(TimePoint now, bool is_urgent, bool do_commits_wait) {
  do_commits_wait_ = do_commits_wait;
  if (do_commits_wait) disk_probe_.clear_failure();
  is_urgent |= term_request_index_ != cluster_.get_term_request_count();
  check_catch_up();
  is_urgent |= synchronous_check_count_ > 0 && synchronous_check_count_ < kRequiredCheckCount;
  is_urgent |= now < attach_deadline_ && cluster_.get_stream().is_primary_asynchronous();
  if (!connection_ || connection_->is_idle()) {
    if (now - check_time_ >= kCheckInterval || (is_urgent && connection_)) start_check();
  } else if (now - answer_time_ >= kCheckTimeout + get_load_allowance()) {
    finish_check(
        make_error(ErrorCode::kTimeout, "no answer within {}", format_duration(kCheckTimeout)));
  }
}

void PrimaryMonitor::start_check() {
  AdapterStream& stream = cluster_.get_stream();
  answer_time_ = check_time_ = stream.get_loop().get_time();
  previous_answer_delay_ = std::exchange(answer_delay_, {});
  term_request_index_ = cluster_.get_term_request_count();
  const uint64_t revision = stream.get_configuration().revision;
  if (std::exchange(checked_revision_, revision) != revision) synchronous_check_count_ = 0;
  const bool was_connected = connection_ != nullptr;
  if (was_connected) disk_probe_.record_request(check_time_);
  if (!connection_) connection_ = std::make_unique<PqConnection>(stream.get_loop(), options_);
  // An overloaded primary answers this even if the other statements exceed their timeout.
  connection_->execute(std::string(kActivityQuery), [this](const Result<PqResult>& result) {
    record_answer(result);
    if (result) admission_.record_activity(result->get_text(0, 0));
  });
  connection_->execute(build_retention_commands(), [this](const Result<PqResult>& result) {
    record_answer(result);
    retention_error_ = result ? std::nullopt : std::optional(result.error());
  });
  connection_->execute(get_settings_query(), {witness_name_},
                       [this, was_connected](const Result<PqResult>& result) {
                         record_answer(result);
                         if (result || was_connected) disk_probe_.record_answer();
                         finish_check(result);
                       });
}

void PrimaryMonitor::record_answer(const Result<PqResult>& result) {
  if (!result && connection_->has_failed()) return;
  const TimePoint now = cluster_.get_stream().get_loop().get_time();
  answer_delay_ = std::max(answer_delay_, now - std::exchange(answer_time_, now));
}

void PrimaryMonitor::close_connection() {
  connection_.reset();
  admission_.record_activity("");
}

std::string PrimaryMonitor::build_retention_commands() const {
  const AdapterStream& stream = cluster_.get_stream();
  const Lsn limit_lsn{stream.get_commit_lsn() -
                      Lsn{get_primary_retention(stream.get_configuration())}};
  if (cluster_.is_mirror()) return build_limit_command(limit_lsn);
  const std::string is_listed =
      fmt::format("coalesce(current_setting('synchronized_standby_slots', true), '') ~ '{}'",
                  kConfirmedSlotName);
  const std::string commit_lsn = fmt::format("'{}'", format_lsn(stream.get_commit_lsn()));
  // pg_rewind needs this node's WAL from the last confirmed checkpoint. A deposed primary makes
  // further checkpoints, for example when it restarts, and those would remove it.
  const std::string retained_lsn = fmt::format(
      R"(SELECT greatest('{}', least('{}',
           CASE WHEN checkpoint_lsn < {} THEN redo_lsn ELSE '0/0' END))
         FROM pg_control_checkpoint())",
      format_lsn(limit_lsn), format_lsn(cluster_.get_standby_floor_lsn()), commit_lsn);
  const std::string drop_command =
      fmt::format(R"(SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots AS slot
                       WHERE slot_name = '{}' AND NOT active;)",
                  kFeedbackSlotName);
  return build_slot_commands(kRetentionSlotName, "true", witness_name_, retained_lsn) +
         build_slot_commands(kConfirmedSlotName, is_listed, witness_name_, commit_lsn) +
         build_limit_command(limit_lsn) + (is_feedback_slot_unused_ ? drop_command : "");
}

void PrimaryMonitor::finish_check(const Result<PqResult>& result) {
  const Result<PrimarySettings> settings =
      result ? parse_settings(*result) : make_error(result.error());
  if (!settings) {
    synchronous_check_count_ = 0;
    cluster_.set_failover_slots(std::nullopt);
    pending_restart_.resolves_problems = false;
    set_problems(fmt::format("cannot check the primary's settings: {}", settings.error().message));
    check_term();
    // An overloaded primary would admit no new session.
    const bool is_canceled = connection_->is_idle() && !connection_->has_failed() &&
                             connection_->get_sqlstate() == kQueryCanceledState;
    if (!is_canceled) close_connection();
    return;
  }
  const Configuration& configuration = cluster_.get_stream().get_configuration();
  // The witness is still unsealed too, since a seal destroys the monitor.
  if (is_term_current(*settings, configuration)) cluster_.confirm_term(term_request_index_);
  if (settings->module_enforce.empty()) {
    term_exchange_.reset();
  } else if (!term_exchange_ || term_exchange_->has_stopped()) {
    term_exchange_ = std::make_unique<TermExchange>(cluster_.get_stream(), witness_name_, options_);
  }
  std::vector<std::string> problems =
      list_setting_problems(*settings, configuration, witness_name_);
  pending_restart_ = find_pending_restart(*settings, configuration, witness_name_);
  if (retention_error_) {
    problems.push_back(fmt::format("slot {} does not keep WAL for the standbys: {}",
                                   kRetentionSlotName, retention_error_->message));
  }
  set_problems(problems.empty() ? ""
                                : fmt::format("on the primary, {}", fmt::join(problems, "; ")));
  cluster_.set_primary_flush_lsn(settings->flush_lsn);
  track_asynchrony(*settings);
  refresh_failover_slots(settings->server_version_number);
  if (settings->is_session_outdated && !admission_.is_login_slow()) {
    close_connection();
    if (check_time_ < attach_deadline_) check_time_ = {};
  } else if (!do_commits_wait_ && is_term_current(*settings, configuration)) {
    disk_probe_.start_probe(*connection_, settings->flush_lsn, check_time_);
  } else {
    disk_probe_.clear_failure();
  }
  on_answered_();
}

/// A restarted standby refuses reads until the term is confirmed, so that must not depend on
/// max_connections. A replication connection takes one of max_wal_senders instead.
void PrimaryMonitor::check_term() {
  EventLoop& loop = cluster_.get_stream().get_loop();
  const uint64_t request_index = cluster_.get_term_request_count();
  if (term_connection_ && loop.get_time() - term_check_time_ < kCheckTimeout) return;
  term_connection_.reset();
  if (cluster_.is_term_confirmed(request_index)) return;
  term_check_time_ = loop.get_time();
  term_connection_ = std::make_unique<PqConnection>(loop, term_options_);
  term_connection_->execute(
      get_term_query(witness_name_), [this, request_index](const Result<PqResult>& result) {
        const Result<PrimarySettings> settings =
            result ? parse_term_settings(*result) : make_error(result.error());
        if (settings && is_term_current(*settings, cluster_.get_stream().get_configuration()) &&
            !cluster_.is_term_confirmed(request_index)) {
          cluster_.confirm_term(request_index);
        }
        term_connection_.reset();
      });
}

void PrimaryMonitor::refresh_failover_slots(uint64_t server_version_number) {
  const std::string query = get_failover_slot_query(server_version_number);
  if (query.empty()) return;
  connection_->execute(query, [this, server_version_number](const Result<PqResult>& result) {
    if (!result) return cluster_.set_failover_slots(std::nullopt);
    cluster_.set_failover_slots(FailoverSlots{server_version_number, result->rows});
  });
}

void PrimaryMonitor::track_asynchrony(const PrimarySettings& settings) {
  AdapterStream& stream = cluster_.get_stream();
  if (is_asynchronous(settings, is_module_required(stream.get_configuration()))) {
    synchronous_check_count_ = 0;
    stream.set_primary_asynchronous(true);
  } else if (!stream.is_primary_asynchronous() || settings.is_session_outdated) {
    synchronous_check_count_ = 0;
  } else if (synchronous_check_count_ < kRequiredCheckCount) {
    ++synchronous_check_count_;
    catch_up_lsn_ = settings.flush_lsn;
  }
  check_catch_up();
}

void PrimaryMonitor::check_catch_up() {
  AdapterStream& stream = cluster_.get_stream();
  if (synchronous_check_count_ < kRequiredCheckCount || stream.get_flush_lsn() < catch_up_lsn_ ||
      stream.get_configuration().revision != checked_revision_) {
    return;
  }
  log_info("stream {}: the primary is synchronous, and the witness has its log up to {}",
           cluster_.get_name(), format_lsn(catch_up_lsn_));
  synchronous_check_count_ = 0;
  stream.set_primary_asynchronous(false);
}

void PrimaryMonitor::set_problems(std::string problems) {
  if (problems == problems_) return;
  problems_ = std::move(problems);
  if (problems_.empty()) {
    return log_info("stream {}: the primary's settings are valid", cluster_.get_name());
  }
  log_warning("stream {} is unprotected: {}", cluster_.get_name(), problems_);
}

}  // namespace walwitness::postgres
