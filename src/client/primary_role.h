#pragma once

#include <deque>

#include "client/admission_control.h"
#include "client/busy_reporter.h"
#include "client/membership.h"
#include "client/peer_monitor.h"

namespace walwitness {

/// A database node's work as the primary: at most one LogWriter per term, and the confirmations
/// that reads wait for.
class PrimaryRole {
 public:
  struct Handlers {
    /// is_serving has become false.
    std::function<void()> on_fenced;
    std::function<void(const std::vector<Slot>& slots)> on_slots;
    std::function<void()> on_below_cap;
  };

  /// `background_loop` runs the BusyReporter, and may be nullptr.
  PrimaryRole(NodeContext context, std::unique_ptr<SystemLoop> background_loop, Handlers handlers);

  /// Returns nullptr if the node has no writer.
  LogWriter* find_writer() const { return writer_.get(); }
  bool is_serving() const { return writer_ && !fence_code_; }
  /// Returns true if the last writer could not start, because the log does not end where its term
  /// starts.
  bool has_mismatched_log() const { return has_mismatched_log_; }
  /// Returns true if the node has a writer, but has not applied all log of earlier terms.
  bool is_replaying() const;
  /// See DatabaseNode.
  bool is_awaiting_replica();
  /// Returns the end of this incarnation's own records that were not abandoned.
  Lsn get_appended_lsn() const { return appended_lsn_; }
  /// Fails if another database node or the log hosts lack the space for a record of `size` bytes.
  Status check_record_size(size_t size) const;

  /// Starts or stops the writer, as the membership requires. See ReplicaRole::get_resync_reason.
  void reconcile(const std::string& resync_reason);
  void stop() { writer_.reset(); }
  /// Follows a new revision of the writer's term.
  void apply_revision();
  /// The node can become too busy to apply the activation of a claim that has this witness.
  void set_next_witness(std::string address);

  /// These require a writer.
  AdmissionControl& get_admission() const { return *admission_; }
  Result<Lsn> append(std::string_view payload, Duration wait_duration);
  void confirm_term(Callback<void> on_done);
  /// Must be called when the applied position has advanced.
  void handle_progress();
  /// Returns the callbacks of the confirmations that are incomplete, and forgets them.
  std::deque<Callback<void>> take_confirmations();

  /// Tells the database which of its records a history that diverges at `divergence_lsn` omits.
  void abandon_records(Lsn divergence_lsn);
  void forget_records() { appended_lsn_ = {}; }

 private:
  struct LargeRecord {
    Lsn end_lsn;
    size_t size = 0;
  };

  void start_writer(const std::string& resync_reason);
  void receive_slots(const std::vector<Slot>& slots);
  void release_replies();
  void update_busy_reporter();
  void complete_confirmations();

  const NodeContext context_;
  const Handlers handlers_;
  std::optional<BusyReporter> busy_reporter_;
  /// Empty if no claim has followed writer_term_.
  std::string next_witness_address_;
  PeerMonitor peers_;
  std::unique_ptr<LogWriter> writer_;
  std::unique_ptr<AdmissionControl> admission_;
  /// The last term that had a writer. A second writer could reuse the first one's positions.
  Term writer_term_;
  bool has_mismatched_log_ = false;
  /// The last term in which a witness has reported an active slot, or acknowledged a record.
  Term released_term_;
  bool is_release_awaited_ = false;
  /// Why the witness refuses the last writer.
  std::optional<ErrorCode> fence_code_;
  Lsn appended_lsn_;
  /// The large records of the last writer that were uncommitted at its last append.
  std::deque<LargeRecord> large_records_;
  /// The size of the last record for which no log host had space, and until when it limits others.
  size_t dropped_record_bytes_ = 0;
  TimePoint limit_end_time_;
  std::deque<Callback<void>> confirmations_;
  /// The commit_lsn at which a witness answered, for the first elements of confirmations_.
  std::deque<Lsn> confirmed_lsns_;
};

}  // namespace walwitness
