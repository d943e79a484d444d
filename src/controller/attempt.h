#pragma once

#include "controller/claim_guard.h"
#include "controller/handover.h"
#include "controller/log_copy.h"
#include "controller/member_choice.h"
#include "controller/notification.h"
#include "controller/status_collector.h"
#include "controller/term_claim.h"

namespace walwitness {

struct AttemptResult {
  Status status;
  /// The newest record that the attempt knows.
  StoredStream stream;
  /// 0 unless the attempt claimed a term, after which nodes may be fenced.
  uint64_t attempt_id = 0;
  /// The chosen member because of which the attempt failed, if there is one.
  std::string failed_node;
  /// The duration of each step, as "probe=31ms claim=60ms ...".
  std::string step_durations;
  /// When the last step ended.
  TimePoint end_time;
};

/// One pass through probe, pre-copy, claim, seal, synchronize, activate and notify, with one term
/// and one choice of members. Destruction abandons it at any step.
class Attempt {
 public:
  /// `on_done` may destroy the attempt.
  Attempt(const ControlContext& context, ClusterState& cluster, StoredStream stream,
          ReconfigurationRequest request, ProgressHandler on_progress,
          std::function<void(AttemptResult)> on_done);
  ~Attempt();

 private:
  void check_record();
  void start_collection();
  void review_snapshot();
  void end_collection();
  void check_leader();
  void prepare_claim();
  void choose_origin();
  void start_precopy();
  void claim_term();
  void guard_claim();
  void start_seal();
  void send_seal(const Member& node, DatabaseKind kind);
  void review_seal();
  void end_seal();
  void start_synchronization(const SealOutcome& outcome);
  void synchronize_witness(Synchronize request);
  void activate_term();

  void start_copy(const Member& node, Synchronize request, Callback<Incarnation> on_done);
  /// Stops waiting for the nodes of the current step, and records its duration.
  void end_step(std::string_view name, TimePoint end_time);
  void end_step(std::string_view name) { end_step(name, context_.loop.get_time()); }
  void finish(Status status, std::string failed_node = "");

  ControlContext context_;
  ClusterState& cluster_;
  ReconfigurationRequest request_;
  ProgressHandler on_progress_;
  std::function<void(AttemptResult)> on_done_;
  AttemptResult result_;
  /// The active configuration, with the addresses that its members last registered.
  Configuration base_;
  TimePoint step_start_time_;

  std::unique_ptr<StatusCollector> collector_;
  std::unique_ptr<MarkPoll> mark_poll_;
  StatusSnapshot snapshot_;
  MemberChoice choice_;
  StreamOrigin origin_;
  int precopy_round_count_ = 0;
  Lsn precopied_lsn_;
  std::unique_ptr<TermClaim> claim_;
  std::unique_ptr<ClaimGuard> guard_;
  std::set<std::string> unsealed_nodes_;
  SealResponses seal_responses_;
  Lsn end_lsn_;
  bool is_data_lost_ = false;
  std::vector<std::unique_ptr<LogCopy>> copies_;
  size_t incomplete_copy_count_ = 0;
  std::unique_ptr<Notification> notification_;
  /// Ends the status collection or the seal.
  std::unique_ptr<Timer> straggler_timer_;
  Lifetime step_lifetime_;
};

}  // namespace walwitness
