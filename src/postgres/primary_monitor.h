#pragma once

#include "postgres/admission_probe.h"
#include "postgres/cluster_view.h"
#include "postgres/disk_probe.h"
#include "postgres/primary_settings.h"
#include "postgres/term_exchange.h"

namespace walwitness::postgres {

/// Periodically checks the primary's settings and term and advances its retention slot, over an SQL
/// connection, because a replication connection runs no commands while it streams.
///
/// The acknowledging slot releases WAL as soon as the witness has it. The retention slot keeps what
/// the standbys still lack, so that they survive the loss of the witness.
class PrimaryMonitor {
 public:
  static constexpr std::string_view kNotChecked = "the primary's settings are not checked yet";

  /// `on_answered` runs after each answer to a check. `term_options` are for kCheckIncarnation.
  /// `admission` outlives the monitor, and gets the postmaster's activity.
  PrimaryMonitor(ClusterView& cluster, PqOptions options, PqOptions term_options,
                 AdmissionProbe& admission, Task on_answered);
  ~PrimaryMonitor() { cluster_.set_failover_slots(std::nullopt); }

  /// If `is_urgent`, a check starts without waiting for the interval. `do_commits_wait` means
  /// that the witness holds them back.
  void handle_tick(TimePoint now, bool is_urgent, bool do_commits_wait);
  void set_feedback_slot_unused(bool is_unused) { is_feedback_slot_unused_ = is_unused; }
  std::string get_disk_problem() const {
    return disk_probe_.get_problem(cluster_.get_stream().get_loop().get_time() -
                                   get_load_allowance());
  }
  /// Returns an empty string if the last check found no problem.
  const std::string& get_problems() const { return problems_; }
  const PendingRestart& get_pending_restart() const { return pending_restart_; }

 private:
  void start_check();
  void record_answer(const Result<PqResult>& result);
  /// Extends the timeouts on a primary that has just answered slowly, as one without free CPU time.
  Duration get_load_allowance() const {
    return 3 * std::max(answer_delay_, previous_answer_delay_);
  }
  void close_connection();
  std::string build_retention_commands() const;
  void finish_check(const Result<PqResult>& result);
  void check_term();
  void refresh_failover_slots(uint64_t server_version_number);
  void track_asynchrony(const PrimarySettings& settings);
  void check_catch_up();
  void set_problems(std::string problems);

  ClusterView& cluster_;
  const std::string witness_name_;
  const PqOptions options_;
  const PqOptions term_options_;
  AdmissionProbe& admission_;
  Task on_answered_;
  DiskProbe disk_probe_;
  bool do_commits_wait_ = true;
  bool is_feedback_slot_unused_ = false;
  std::unique_ptr<PqConnection> connection_;
  /// Exists during check_term.
  std::unique_ptr<PqConnection> term_connection_;
  TimePoint term_check_time_;
  /// Exists while the primary has the module.
  std::unique_ptr<TermExchange> term_exchange_;
  TimePoint check_time_;
  /// Of the last answer, or check_time_ if that is later.
  TimePoint answer_time_;
  /// The longest wait for one answer in the latest check, and in the one before.
  Duration answer_delay_{};
  Duration previous_answer_delay_{};
  TimePoint attach_deadline_;
  /// The last request for a term check that preceded the start of the latest check.
  uint64_t term_request_index_ = 0;
  /// Of the configuration when the last check started.
  uint64_t checked_revision_ = 0;
  /// Checks in a row that found an asynchronous primary synchronous again.
  int synchronous_check_count_ = 0;
  /// The primary's flush position at the last of the required checks.
  Lsn catch_up_lsn_;
  std::optional<Error> retention_error_;
  std::string problems_{kNotChecked};
  PendingRestart pending_restart_;
};

}  // namespace walwitness::postgres
