#pragma once

#include "controller/detection/asynchrony_tracker.h"
#include "controller/maintenance/stream_maintenance.h"
#include "controller/maintenance/witness_policy.h"
#include "controller/reconfiguration/reconfiguration.h"

namespace walwitness {

/// Keeps one stream in service: probes a suspected primary, and starts reconfigurations. A failure
/// that needs a new term ends a running change of witnesses.
/// Each method takes the stream's current record.
class StreamSupervisor {
 public:
  StreamSupervisor(Supervision& supervision, const StoredStream& stream,
                   std::function<void()> request_check);

  /// `host` is a listed witness.
  void record_report(const StoredStream& stream, const std::string& host, TimePoint request_time,
                     const StreamStatus* status);
  void mark_addresses_changed() { maintenance_.mark_addresses_changed(); }
  /// Forgets what was observed so far, because the controller itself was not running.
  void restart_observation(const StoredStream& stream);

  /// Acts on what is known. Returns true if time alone can make further action necessary.
  bool supervise_stream(const StoredStream& stream);

 private:
  bool act_on_observations(const StoredStream& stream);
  void follow_record(const StoredStream& stream);
  /// Tells the detector of a new term how many others load its primary's machine.
  void update_setup_load(const Configuration& active);
  /// Returns the entry of the primary's machine in Supervision::late_answer_times.
  TimePoint& get_late_answer_time(const Member& primary);
  /// Logs a term that a command or another controller has activated.
  void log_activation(const StreamRecord& record);
  void replace_abandoned_claim(const StoredStream& stream);
  /// Returns true if it has started an attempt for a PromotionRequest.
  bool handle_promotion_requests(const StoredStream& stream);
  void handle_failures(const StoredStream& stream, HostContact host);
  /// Returns true if a change of witnesses runs or is due.
  bool maintain_witnesses(const StoredStream& stream);
  void replace_slow_witness(const StoredStream& stream);
  void improve_placement(const StoredStream& stream);
  void balance_load(const StoredStream& stream);
  void probe_primary(const Configuration& active);
  void contact_replicas(const Configuration& active);
  void start_reconfiguration(const StoredStream& stream, Diagnosis diagnosis);
  void start_witness_change(const StoredStream& stream, ReconfigurationRequest request);
  void run_request(const StoredStream& stream, Diagnosis diagnosis, ReconfigurationRequest request);
  void handle_result(Diagnosis diagnosis, const Configuration& base, ReconfigurationResult result);
  std::set<std::string> list_avoided_nodes() const;
  std::set<std::string> list_silent_witnesses(const Configuration& active) const;
  void avoid_node(const std::string& name);
  /// Logs `message` unless it was the stream's last one, or one was logged a short while ago.
  void report_blocking_reason(const std::string& stream, const std::string& message);
  TimePoint get_time() const { return supervision_.context.loop.get_time(); }

  Supervision& supervision_;
  std::function<void()> request_check_;
  /// The record that was last seen, and since when.
  int64_t record_revision_ = 0;
  TimePoint record_time_;
  /// Until then the term's primary may still be starting to serve.
  TimePoint setup_deadline_;
  /// The most other new terms on the primary's machine, from the start of a term that this
  /// supervisor has seen until the witness has heard the primary.
  std::optional<size_t> other_term_count_;
  std::pair<Term, uint64_t> configuration_version_;

  /// The witness whose reports the detector judges.
  Member leading_witness_;
  FailureDetector detector_;
  WitnessPolicy witness_policy_;
  StreamMaintenance maintenance_;
  AsynchronyTracker asynchrony_tracker_;
  ConcurrencyLimit::Permit probe_permit_;
  bool are_replicas_contacted_ = false;
  /// A routine probe was sent since the controller became the leader.
  bool is_primary_contacted_ = false;

  std::unique_ptr<Reconfiguration> reconfiguration_;
  /// That of reconfiguration_. Without one it waits, for as long as each review requests it again,
  /// so that no reconfiguration starts from an old diagnosis.
  std::unique_ptr<Scheduler::Ticket> ticket_;
  bool is_ticket_requested_ = false;
  uint64_t own_attempt_id_ = 0;
  /// By node: the last PromotionRequest for which an attempt began.
  std::map<std::string, uint64_t> promotion_request_ids_;
  Term logged_term_;
  /// Spaces reconfigurations that a timeout alone caused.
  Backoff flapping_backoff_;
  /// Counts only the replacements of a failed primary, which other reconfigurations must not delay.
  Backoff failover_backoff_;
  /// Spaces attempts after a failed one.
  Backoff retry_backoff_;
  Backoff placement_backoff_;
  std::map<std::string, Backoff> avoided_nodes_;
  /// Terms in a row that kept the primary, because it reached no witness or did not serve.
  int ineffective_term_count_ = 0;
  std::string last_blocking_reason_;
  TimePoint last_blocking_reason_time_;
  Lifetime probe_lifetime_;
};

}  // namespace walwitness
