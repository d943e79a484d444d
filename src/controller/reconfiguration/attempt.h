#pragma once

#include "controller/placement/member_choice.h"
#include "controller/reconfiguration/handover.h"
#include "controller/reconfiguration/procedure.h"
#include "controller/reconfiguration/switchover_rules.h"

namespace walwitness {

/// One pass through the steps up to kNotify, with one term and one choice of members. The new term
/// has one witness.
class Attempt final : public Procedure {
 public:
  /// The referents outlive the attempt. `attempt_id` is random and odd.
  Attempt(const ReconfigurationOptions& options, const DatabaseRules& rules,
          const ClusterState& cluster, StreamRecord record, ReconfigurationRequest request,
          uint64_t attempt_id, TimePoint now);

 private:
  void dispatch_event(AttemptEvent& event) override;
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

  void evaluate_snapshot();
  void repeat_probe();
  bool may_be_switchover() const;
  void wait_for_members(const Error& cause);
  bool can_choose_early() const;
  void choose_next_members();
  void start_precopy();
  void record_precopy(const event::LogCopied& event);
  bool is_veto_possible() const;
  bool was_choice_ready() const;
  std::vector<NodeRecord> list_other_zone_hosts() const;
  void start_verification();
  void start_recheck();
  void start_claim();

  void fence_next_claim();
  void record_fence(const event::NodeSealed& event);
  void start_seal();
  void send_seal(const Member& node, Duration timeout, bool is_witness);
  void record_seal(const event::NodeSealed& event);
  void evaluate_seal();
  void end_seal();
  bool start_offloaded_log_load();
  void record_offloaded_log_load(const event::LogCopied& event);
  void start_synchronization();
  void record_synchronization(const event::LogCopied& event);
  void start_activation();

  bool is_planned_and_serving() const;
  void start_copy(const Member& node, Synchronize request);

  const ReconfigurationOptions& options_;
  const DatabaseRules& rules_;
  ReconfigurationRequest request_;
  const uint64_t attempt_id_;
  const SwitchoverRules switchover_rules_;

  bool is_record_checked_ = false;
  bool is_record_unconfirmed_ = false;
  StatusSnapshot snapshot_;
  bool is_snapshot_complete_ = false;
  bool has_reported_wait_ = false;
  MemberChoice choice_;
  StreamOrigin origin_;
  int precopy_round_count_ = 0;
  Lsn precopied_lsn_;
  bool is_precopy_repeated_ = false;
  bool is_checking_isolation_ = false;

  /// Nodes that have promised the claimed term, or must do so before its activation.
  std::set<std::string> fenced_nodes_;
  SealResponses seal_responses_;
  SealOutcome outcome_;
  /// See Synchronize::should_load_offloaded_log.
  bool has_requested_load_ = false;
  bool has_loaded_offloaded_log_ = false;
  Synchronize witness_request_;
  bool is_witness_deferred_ = false;
  Configuration next_;
};

}  // namespace walwitness
