#include "postgres/primary_link.h"

#include "base/logging.h"
#include "postgres/module_protocol.h"

namespace walwitness::postgres {
namespace {

using std::chrono::milliseconds;

/// Just after an activation, the primary is still being promoted and its slot created.
constexpr Duration kFastRetryPeriod = std::chrono::seconds(2);

Duration get_retry_delay(const Error& error, Duration outage_duration) {
  const bool is_temporary =
      error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout ||
      error.code == ErrorCode::kNotFound || error.code == ErrorCode::kLimitExceeded;
  if (!is_temporary) return milliseconds(1000);
  return outage_duration < kFastRetryPeriod ? milliseconds(10) : milliseconds(200);
}

bool is_same_target(const PqOptions& left, const PqOptions& right) {
  return left.address == right.address && left.parameters == right.parameters;
}

}  // namespace

PrimaryLink::PrimaryLink(ClusterView& cluster, const std::string& password_file)
    : cluster_(cluster),
      password_file_(password_file),
      receiver_options_(make_receiver_options()),
      monitor_options_(make_options(ConnectionPurpose::kMonitor)),
      retry_timer_(cluster.get_stream().get_loop().create_timer([this] { start_receiver(); })),
      outage_time_(cluster.get_stream().get_loop().get_time()) {
  start_receiver();
}

PqOptions PrimaryLink::make_options(ConnectionPurpose purpose) const {
  const Configuration& configuration = cluster_.get_stream().get_configuration();
  return make_node_options(configuration, configuration.primary, password_file_, purpose);
}

PqOptions PrimaryLink::make_receiver_options() const {
  PqOptions options = make_options(ConnectionPurpose::kReadLog);
  options.parameters["application_name"] = cluster_.get_own_name();
  if (cluster_.get_stream().get_configuration().has_parallel_flush) {
    options.parameters["options"] +=
        fmt::format(" -c {}={}", kParallelFlushSetting, kParallelFlushActive);
  }
  return options;
}

bool PrimaryLink::matches_configuration() const {
  return is_same_target(receiver_options_, make_receiver_options()) &&
         is_same_target(monitor_options_, make_options(ConnectionPurpose::kMonitor));
}

void PrimaryLink::start_receiver() {
  receiver_ = std::make_unique<WalReceiver>(
      cluster_, receiver_options_, make_options(ConnectionPurpose::kCheckIncarnation),
      [this](const Error& error) { record_failure(error); },
      [this](const Error& error) { handle_receiver_end(error); });
}

void PrimaryLink::handle_receiver_end(const Error& error) {
  const TimePoint now = cluster_.get_stream().get_loop().get_time();
  if (receiver_->is_acknowledging()) {
    outage_time_ = now;
    last_failure_.clear();
  }
  if (receiver_->has_seen_promotion()) outage_time_ = now;
  monitor_.reset();
  probe_.reset();
  feedback_slot_.reset();
  receiver_.reset();
  retry_timer_->start(get_retry_delay(error, now - outage_time_));
  record_failure(error);
}

void PrimaryLink::record_failure(const Error& error) {
  if (std::exchange(last_failure_, error.message) == error.message) return;
  if (error.code == ErrorCode::kStaleTerm) return log_info("{}", error.message);
  log_warning("stream {}: {}", cluster_.get_name(), get_unprotected_reason());
}

void PrimaryLink::handle_tick(TimePoint now, const Feedback& feedback) {
  if (receiver_) receiver_->handle_tick(feedback);
  if (!receiver_ || !receiver_->is_acknowledging()) return;
  if (!probe_) {
    probe_.emplace(cluster_.get_stream().get_loop(), make_options(ConnectionPurpose::kReadLog),
                   receiver_->get_server_address());
  }
  probe_->handle_tick(now);
  check_overload();
  const AdmissionProbe::Finding finding = probe_->get_finding();
  const bool has_disk_problem = monitor_ && !monitor_->get_disk_problem().empty();
  const PrimaryStall disk_stall = has_disk_problem ? PrimaryStall::kDisk : PrimaryStall::kNone;
  receiver_->set_stall(finding == AdmissionProbe::Finding::kNone ? disk_stall
                                                                 : PrimaryStall::kAdmission);
  // A smart shutdown waits for SQL sessions, but not for the receiver, which its commits need.
  if (finding == AdmissionProbe::Finding::kShuttingDown) return monitor_.reset();
  if (!monitor_) {
    monitor_ = std::make_unique<PrimaryMonitor>(cluster_, monitor_options_,
                                                make_options(ConnectionPurpose::kCheckIncarnation),
                                                *probe_, [this] { handle_monitor_answer(); });
  }
  if (!feedback_slot_) {
    feedback_slot_.emplace(cluster_, monitor_options_, make_options(ConnectionPurpose::kReadLog));
  }
  feedback_slot_->handle_tick(now, feedback);
  monitor_->set_feedback_slot_unused(feedback_slot_->is_unused());
  // A throttled receiver reads no keepalives, so the monitor's answers stand in for them.
  monitor_->handle_tick(now, /*is_urgent=*/receiver_->is_throttled(),
                        receiver_->is_throttled() || receiver_->is_withholding());
}

/// The WAL sender of an overloaded primary can be waiting for a CPU, so its silence is no failure.
void PrimaryLink::check_overload() {
  const bool was_overloaded = std::exchange(is_primary_overloaded_, probe_->is_overloaded());
  if (!is_primary_overloaded_) return;
  if (!was_overloaded) {
    log_warning("stream {}: the primary is overloaded, and its logins wait", cluster_.get_name());
  }
  receiver_->record_liveness(/*flush_lsn=*/{});
}

void PrimaryLink::handle_monitor_answer() {
  if (receiver_->is_throttled()) receiver_->record_liveness(cluster_.get_primary_flush_lsn());
}

Lsn PrimaryLink::find_committed_lsn(Lsn end_lsn) const {
  return receiver_ && receiver_->is_acknowledging() ? receiver_->find_committed_lsn(end_lsn)
                                                    : Lsn{};
}

std::string PrimaryLink::get_parallel_flush_problem() const {
  if (!receiver_ || !receiver_->is_acknowledging()) return "the primary is not connected";
  return receiver_->get_parallel_flush_problem();
}

void PrimaryLink::handle_slots_change() {
  if (receiver_ && receiver_->is_acknowledging()) receiver_->handle_slots_change();
}

PendingRestart PrimaryLink::get_primary_restart() const {
  return monitor_ ? monitor_->get_pending_restart() : PendingRestart{};
}

std::string PrimaryLink::get_unprotected_reason() const {
  if (probe_ && probe_->get_finding() != AdmissionProbe::Finding::kNone) {
    return "the primary is shutting down, or its postmaster hangs";
  }
  if (monitor_) {
    std::string disk_problem = monitor_->get_disk_problem();
    if (!disk_problem.empty()) return disk_problem;
    const std::string& problems = monitor_->get_problems();
    return problems.empty() ? feedback_slot_->get_problem() : problems;
  }
  if (receiver_ && receiver_->is_acknowledging()) return std::string(PrimaryMonitor::kNotChecked);
  return fmt::format("the witness does not acknowledge primary {}: {}",
                     cluster_.get_stream().get_configuration().primary.name, last_failure_);
}

}  // namespace walwitness::postgres
