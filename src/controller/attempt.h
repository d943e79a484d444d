#pragma once

#include "controller/attempt_messages.h"
#include "controller/handover.h"
#include "controller/member_choice.h"

namespace walwitness {

/// In order. Nothing is fenced before kFence, and commits wait from kSeal at the latest.
enum class Step : uint8_t {
  kProbe,        ///< Asks the nodes, checks the record with the log hosts, and chooses the members.
  kAuthorize,    ///< Asks a cluster manager whether the chosen primary is its leader.
  kOrigin,       ///< Chooses where a new stream begins.
  kPrecopy,      ///< Copies committed log while the stream serves, and returns to kProbe.
  kVerify,       ///< Runs the readiness check on the chosen members.
  kRecheck,      ///< Runs it on the active members, before a running primary is deposed.
  kClaim,        ///< Takes the next term in the registry.
  kMark,         ///< Stores the claim on the log hosts, where a rolled-back registry meets it.
  kFence,        ///< Seals one member of each superseded claim, which may have been activated.
  kSeal,         ///< Seals the active members, which fixes the end of the log.
  kSynchronize,  ///< Copies the log to the chosen members.
  kActivate,     ///< Makes the configuration active in the registry.
  kNotify,       ///< Announces it to the nodes.
};

struct AttemptResult {
  Status status;
  /// The step in which the attempt ended.
  Step step = Step::kProbe;
  /// The chosen primary, if the attempt got that far.
  std::string primary;
  /// The chosen member because of which the attempt failed, if there is one.
  std::string failed_node;
  /// 0 unless the attempt claimed a term, after which nodes may be fenced.
  uint64_t attempt_id = 0;
  /// The members failed the readiness check, and must not be used without it.
  bool is_vetoed = false;
  /// The duration of each step, as "probe=31ms claim=60ms ...".
  std::string step_durations;
  /// When the last step ended.
  TimePoint end_time;
};

/// One pass through the steps, with one term and one choice of members. A state machine that
/// performs no I/O: its caller executes the actions, and passes their results back as events.
class Attempt {
 public:
  /// The referents outlive the attempt. `attempt_id` is random and odd.
  Attempt(const ReconfigurationOptions& options, const DatabaseRules& rules,
          const ClusterState& cluster, StreamRecord record, ReconfigurationRequest request,
          uint64_t attempt_id, TimePoint now);

  /// Requires that the attempt has not ended, and that an action asked for `event`.
  void handle_event(TimePoint now, AttemptEvent event);
  /// Returns the actions since the last call, in order.
  std::vector<AttemptAction> take_actions() { return std::exchange(actions_, {}); }

  Step get_step() const { return result_.step; }
  /// The active configuration, with the addresses that its members last registered.
  const Configuration& get_base() const { return base_; }
  /// Returns nullptr until the attempt has ended.
  const AttemptResult* find_result() const { return has_ended_ ? &result_ : nullptr; }

 private:
  // One per event.
  void apply_event(const event::TimerExpired& event);
  void apply_event(event::SnapshotChanged& event);
  void apply_event(const event::MarksPolled& event);
  void apply_event(const event::PrimaryAuthorized& event);
  void apply_event(const event::OriginChosen& event);
  void apply_event(const event::CandidateChecked& event);
  void apply_event(const event::TermClaimed& event);
  void apply_event(const event::ClaimLost& event);
  void apply_event(const event::NodeSealed& event);
  void apply_event(const event::LogCopied& event);
  void apply_event(const event::TermActivated& event);
  void apply_event(const event::MembersNotified& event);

  void review_snapshot();
  bool can_choose_early() const;
  void choose_next_members();
  void start_precopy();
  void record_precopy(const event::LogCopied& event);
  bool is_veto_possible() const;
  bool was_choice_ready() const;
  void start_verification();
  void start_recheck();
  void start_claim();

  void fence_next_claim();
  void record_fence(const event::NodeSealed& event);
  void start_seal();
  void send_seal(const Member& node, Duration timeout, bool is_witness);
  void record_seal(const event::NodeSealed& event);
  void review_seal();
  void end_seal();
  void start_synchronization();
  void record_synchronization(const event::LogCopied& event);
  void start_activation();

  bool is_planned_and_serving() const;
  void start_copy(const Member& node, Synchronize request);
  void report_progress(std::string message);
  void set_timer(std::optional<Duration> delay);
  /// Records the duration of the current step, and stops waiting for its nodes.
  void enter_step(Step step);
  void record_duration(std::string_view name, TimePoint end_time);
  void fail(Error error, std::string failed_node = "");

  const ReconfigurationOptions& options_;
  const DatabaseRules& rules_;
  const ClusterState& cluster_;
  StreamRecord record_;
  ReconfigurationRequest request_;
  const uint64_t attempt_id_;
  Configuration base_;
  TimePoint now_;
  TimePoint step_start_time_;
  std::vector<AttemptAction> actions_;
  AttemptResult result_;
  bool has_ended_ = false;
  bool is_timer_started_ = false;
  /// The nodes whose answers the current step still needs.
  std::set<std::string> awaited_nodes_;

  bool is_record_checked_ = false;
  StatusSnapshot snapshot_;
  bool is_snapshot_complete_ = false;
  MemberChoice choice_;
  StreamOrigin origin_;
  int precopy_round_count_ = 0;
  Lsn precopied_lsn_;
  bool is_precopy_repeated_ = false;

  /// Nodes that have promised the claimed term, or must do so before its activation.
  std::set<std::string> fenced_nodes_;
  SealResponses seal_responses_;
  SealOutcome outcome_;
  Synchronize witness_request_;
  bool is_witness_deferred_ = false;
  Configuration next_;
};

}  // namespace walwitness
