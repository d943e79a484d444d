#pragma once

#include "controller/reconfiguration/log_copy.h"
#include "controller/reconfiguration/notification.h"
#include "controller/reconfiguration/procedure.h"
#include "controller/reconfiguration/status_collector.h"
#include "controller/reconfiguration/term_claim.h"

namespace walwitness {

/// Executes the actions of one Procedure, and decides nothing. Destruction abandons it at any step.
class AttemptRunner {
 public:
  /// Receives the newest record that the attempt knows. May destroy the runner.
  using ResultHandler = std::function<void(AttemptResult result, StoredStream stream)>;

  AttemptRunner(const ControlContext& context, ClusterState& cluster, StoredStream stream,
                std::unique_ptr<Procedure> procedure, ChangeOrigin origin,
                ProgressHandler on_progress, ResultHandler on_done);
  ~AttemptRunner();

 private:
  void deliver_event(AttemptEvent event);
  void execute_actions();
  /// Returns a callback that delivers its argument as an `Event`, unless the step has ended.
  template <typename Event, typename... Fields>
  auto make_callback(Fields... fields);
  DatabaseDriver& get_driver() const;
  /// Both repeat a failed request, since a failure after a claim costs a term.
  void check_continuity(const std::function<void(bool is_continuous)>& on_done, int try_count = 1);
  void read_drain_key(const std::string& host, const Callback<bool>& on_done, int try_count = 1);
  void schedule_retry(Task retry);
  /// Ends the procedure with `result`, whose error can be due to a concurrent change.
  void explain_conflict(AttemptResult result);
  void finish(AttemptResult result);

  void execute_action(const action::CancelRequests& action);
  void execute_action(const action::ReportProgress& action);
  void execute_action(const action::SetTimer& action);
  void execute_action(const action::ProbeNodes& action);
  void execute_action(const action::PollMarks& action);
  void execute_action(const action::ReserveHost& action);
  void execute_action(const action::AuthorizePrimary& action);
  void execute_action(const action::ChooseOrigin& action);
  void execute_action(const action::CheckCandidate& action);
  void execute_action(const action::ClaimTerm& action);
  void execute_action(const action::SealNode& action);
  void execute_action(const action::CopyLog& action);
  void execute_action(const action::ActivateTerm& action);
  void execute_action(const action::NotifyMembers& action);
  void execute_action(const action::AnnounceConfiguration& action);
  void execute_action(const action::ReadSlotTable& action);
  void execute_action(const action::EditRecord& action);
  void execute_action(const action::FencePrimary& action);

  ControlContext context_;
  ClusterState& cluster_;
  StoredStream stream_;
  ChangeOrigin origin_;
  ProgressHandler on_progress_;
  ResultHandler on_done_;
  std::unique_ptr<Procedure> procedure_;
  std::unique_ptr<TermClaim> claim_;

  // The requests of the current step.
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<StatusCollector> collector_;
  SharedMarkPolls::Handle mark_poll_;
  std::vector<std::unique_ptr<Timer>> retry_timers_;
  std::unique_ptr<CandidateCheck> candidate_check_;
  std::vector<std::unique_ptr<LogCopy>> copies_;
  std::unique_ptr<Notification> notification_;
  std::unique_ptr<StreamUpdate> update_;
  Lifetime step_lifetime_;
};

}  // namespace walwitness
