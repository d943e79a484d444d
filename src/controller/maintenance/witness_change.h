#pragma once

#include "controller/placement/member_choice.h"
#include "controller/reconfiguration/procedure.h"

namespace walwitness {

/// Adds and removes witnesses within the active term, while commits continue.
///
///     add:     kProbe kVerify kPrecopy kCheck kJoin kMark kAdopt kCount kCatchUp
///     remove:  kCatchUp kCheck kLeave kMark kBarrier kConfirm kDrop
///
/// It first finishes what the record shows as joining or leaving, so any process can resume another
/// one's change. A witness that runs is removed after its replacement is added, and a failed one
/// before.
class WitnessChange final : public Procedure {
 public:
  /// The referents outlive the change. `claim_id` is random and odd.
  WitnessChange(const ReconfigurationOptions& options, const ClusterState& cluster,
                StreamRecord record, ReconfigurationRequest request, uint64_t claim_id,
                TimePoint now);

 private:
  void dispatch_event(AttemptEvent& event) override;
  void apply_event(const event::TimerExpired& event);
  void apply_event(event::SnapshotChanged& event);
  void apply_event(const event::CandidateChecked& event);
  void apply_event(const event::SlotTableRead& event);
  void apply_event(const event::LogCopied& event);
  void apply_event(const event::MarksPolled& event);
  void apply_event(const event::RecordEdited& event);
  void apply_event(const event::PrimaryFenced& event);
  void apply_event(const event::MembersNotified& event);

  void choose_step();
  bool needs_addition() const;
  void choose_change();
  Status check_addition() const;
  void start_precopy();
  /// `next_step` is kJoin or kLeave.
  void start_check(Step next_step);
  void start_mark();
  void start_edit(Step step, const std::function<void(StreamRecord&)>& change);
  void poll_witnesses();
  void set_poll_timer();
  void check_adoption();
  void check_catch_up();
  void abandon_catch_up(Error error);
  /// Makes the change remove the host that it has added, and then fail with `error`.
  void undo_addition(Error error);
  void check_confirmation();
  void start_drop(const std::string& successor);

  /// Returns nullptr unless the last probe shows the witness serving.
  const StreamStatus* find_serving_status(const Member& witness) const;
  bool has_superseded_term() const;
  Duration get_step_duration() const { return now_ - step_start_time_; }

  const ReconfigurationOptions& options_;
  ReconfigurationRequest request_;
  const uint64_t claim_id_;
  StatusSnapshot snapshot_;
  Step checked_step_ = Step::kJoin;
  /// The record as the running edit leaves it.
  StreamRecord expected_record_;

  /// Has an incarnation once it has copied the log.
  std::optional<Member> joining_host_;
  /// The witness that must catch up and should become the owner. Empty if any will do.
  std::string preferred_witness_;
  bool is_addition_waived_ = false;
  int precopy_round_count_ = 0;
  /// The end of the last round.
  std::optional<Lsn> copied_lsn_;
  bool is_precopy_repeated_ = false;
  bool is_backlog_skipped_ = false;
  bool is_caught_up_ = false;
  /// Why the added witness is removed again.
  std::optional<Error> addition_error_;

  /// In kCatchUp and kConfirm: what a witness must reach.
  std::optional<Lsn> target_lsn_;
  /// In kCatchUp: the least log that the witness has lacked above the most advanced active slot.
  uint64_t gap_bytes_ = 0;
  /// In kConfirm: the sum of the witnesses' positions.
  uint64_t progress_ = 0;
  /// When either last improved.
  TimePoint progress_time_;
  int drop_count_ = 0;
};

}  // namespace walwitness
