#pragma once

#include <optional>

#include "controller/detection/recovery_progress.h"
#include "controller/reconfiguration/reconfiguration_options.h"

namespace walwitness {

/// The durations of failure detection, all derived from the failure timeout.
struct DetectionTimes {
  explicit DetectionTimes(Duration failure_timeout)
      : failure_timeout(failure_timeout),
        host_timeout(failure_timeout * 5 / 4),
        setup_timeout(failure_timeout * 4),
        suspicion_timeout(failure_timeout * 3 / 10),
        probe_timeout(failure_timeout / 2),
        poll_interval(failure_timeout / 5),
        tick_interval(failure_timeout / 10) {}

  Duration failure_timeout;
  /// Longer than failure_timeout, so that a witness process that restarts keeps its streams.
  Duration host_timeout;
  /// Replaces failure_timeout for a primary that runs, but has not yet served or been heard in its
  /// term: after a reboot, a promotion and the first login can take seconds.
  Duration setup_timeout;
  /// Silence after which the primary is probed.
  Duration suspicion_timeout;
  Duration probe_timeout;
  Duration poll_interval;
  Duration tick_interval;
};

/// How the controller's polls of the stream's log host fare.
struct HostContact {
  Duration silence{};
  /// The last poll failed or is overdue.
  bool is_suspected = false;
};

struct Diagnosis {
  /// nullopt if the stream needs no reconfiguration, or cannot have one.
  std::optional<Cause> cause;
  /// The cause rests on a timeout alone, which a flapping link or disk produces too.
  bool is_inferred = false;
  /// Not empty if commits wait and no reconfiguration can help.
  std::string_view blocking_reason;
  /// The primary answers, so its successor may have the same problem.
  bool is_primary_running = false;
};

/// Judges one term of one stream from its witness's reports and from probes of its primary. Every
/// verdict needs a recent answer from one member about the other, so that a controller that is cut
/// off concludes nothing. Performs no I/O.
class FailureDetector {
 public:
  /// Answers to requests that were sent before `start_time` are ignored, because they can describe
  /// an earlier term.
  FailureDetector(const DetectionTimes& times, const Configuration& configuration,
                  TimePoint start_time);

  /// Tells that the term began at start_time. Until its witness has heard it, a PostgreSQL primary
  /// then gets failure_timeout to answer. Each of the `other_term_count` new terms that load its
  /// machine adds half of that to every timeout of the setup: up to 15 times failure_timeout, or 3
  /// times unless a primary that is being set up on that machine has just answered.
  void mark_term_new(size_t other_term_count, bool is_machine_answering);
  Duration get_probe_timeout() const;
  /// Tells when a primary on the same machine last ended a silence. If this primary was already
  /// silent then, its machine is overloaded and not lost, and it gets setup_timeout to answer.
  void record_late_neighbor(TimePoint answer_time) { late_neighbor_time_ = answer_time; }
  /// Returns when the witness heard the primary, if the last report has ended a silence of at least
  /// suspicion_timeout.
  std::optional<TimePoint> get_late_answer_time() const { return late_answer_time_; }

  /// `status` is nullptr if the host did not list the stream.
  void record_report(TimePoint request_time, const StreamStatus* status);
  void record_probe(TimePoint request_time, const Result<DatabaseStatus>& status);

  bool is_suspected(HostContact host) const;
  bool is_probe_due(TimePoint now, HostContact host) const;
  /// A witness that dials its primary reconnects after a restart, which only a probe then reveals.
  bool is_routine_probe_due(TimePoint now) const;
  /// True if the last probe got no status.
  bool is_primary_unreachable() const;
  /// True if the witness has just heard a primary that is not stalled. A sealed witness hears only
  /// the reports of a busy one.
  bool is_primary_heard(TimePoint now) const;
  /// True if the primary last answered that it has not applied the term.
  bool is_primary_behind() const { return probe_ && probe_->state == PrimaryState::kBehind; }
  Diagnosis diagnose(TimePoint now, HostContact host) const;

 private:
  enum class WitnessState : uint8_t { kServing, kNotServing, kStale };
  enum class PrimaryState : uint8_t {
    kServing,
    kBehind,  ///< Has not applied the term.
    kNotServing,
    kUnusable,
    kRestarted,
    kOverloaded,  ///< Has no resources for the controller's connection.
    kDenying,     ///< The controller's credentials or settings do not admit it.
    kRefusing,    ///< Its address refuses or closes connections.
    kSilent,
  };
  struct Report {
    TimePoint request_time;
    WitnessState state;
    /// Request time of the first report in a row with this state.
    TimePoint state_time;
    Duration primary_silence;
    bool is_primary_connected;
    bool is_primary_stalled;
    bool is_sealed = false;
  };
  struct Probe {
    TimePoint request_time;
    PrimaryState state;
    TimePoint state_time;
    Duration witness_silence;
  };

  PrimaryState classify_primary(const Result<DatabaseStatus>& status) const;
  Duration get_setup_timeout() const;
  bool is_setup_running(TimePoint now) const;
  bool is_machine_overloaded() const;
  Diagnosis diagnose_silent_host() const;
  Diagnosis diagnose_serving_witness(TimePoint now) const;
  Diagnosis diagnose_running_primary() const;

  DetectionTimes times_;
  Term term_;
  bool has_slow_setup_;
  /// nullopt unless the term is new and has a slow setup.
  std::optional<Duration> load_allowance_;
  Incarnation primary_incarnation_;
  Incarnation witness_incarnation_;
  TimePoint start_time_;
  std::optional<Report> report_;
  std::optional<Probe> probe_;
  RecoveryProgress progress_;
  /// Request time of the last probe that found the primary advancing towards its term.
  TimePoint progress_time_;
  bool has_primary_connected_ = false;
  std::optional<TimePoint> late_answer_time_;
  TimePoint late_neighbor_time_;
  /// Since when the witness has been missing a primary that serves and answers probes.
  std::optional<TimePoint> link_suspicion_time_;
};

}  // namespace walwitness
