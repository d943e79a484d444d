#pragma once

#include "postgres/admission_probe.h"
#include "postgres/feedback_slot.h"
#include "postgres/primary_monitor.h"
#include "postgres/wal_receiver.h"

namespace walwitness::postgres {

/// Keeps the witness connected to the primary of one term.
class PrimaryLink {
 public:
  PrimaryLink(ClusterView& cluster, const std::string& password_file);

  /// Returns true if the stream's configuration still leads to the same connections.
  bool matches_configuration() const;
  void handle_tick(TimePoint now, const Feedback& feedback);
  void handle_slots_change();
  /// See StreamAdapter::get_unprotected_reason.
  std::string get_unprotected_reason() const;
  PendingRestart get_primary_restart() const;
  /// See WalReceiver.
  Lsn find_committed_lsn(Lsn end_lsn) const;
  std::string get_parallel_flush_problem() const;

 private:
  PqOptions make_options(ConnectionPurpose purpose) const;
  PqOptions make_receiver_options() const;
  void start_receiver();
  void handle_receiver_end(const Error& error);
  void record_failure(const Error& error);
  void check_overload();
  void handle_monitor_answer();

  ClusterView& cluster_;
  const std::string& password_file_;
  const PqOptions receiver_options_;
  const PqOptions monitor_options_;
  std::unique_ptr<WalReceiver> receiver_;
  /// These exist only while receiver_ acknowledges.
  std::optional<AdmissionProbe> probe_;
  std::unique_ptr<PrimaryMonitor> monitor_;
  std::optional<FeedbackSlot> feedback_slot_;
  std::unique_ptr<Timer> retry_timer_;
  /// When the link was created, last stopped acknowledging, or saw the primary's promotion end.
  TimePoint outage_time_;
  std::string last_failure_ = "connecting";
  bool is_primary_overloaded_ = false;
};

}  // namespace walwitness::postgres
