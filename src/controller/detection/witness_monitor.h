#pragma once

#include <functional>
#include <map>

#include "controller/detection/failure_detector.h"

namespace walwitness {

struct WitnessFailure {
  std::string name;
  Cause cause;
};

/// Compares the reports of one term's witnesses. It finds a witness failed only while another one
/// commits, so a failure of the primary or of the controller's links removes none. Performs no I/O.
class WitnessMonitor {
 public:
  using ContactSource = std::function<HostContact(const std::string& host)>;

  WitnessMonitor(const DetectionTimes& times, ContactSource get_contact);

  /// Call it when the configuration has changed. A new member is observed from `now`.
  void follow_configuration(const Configuration& active, TimePoint now);
  /// `status` is nullptr if the host did not list the stream.
  void record_report(const Configuration& active, const std::string& host, TimePoint request_time,
                     const StreamStatus* status);

  /// Returns true if a counted witness other than `excluded_host` has recently heard the primary.
  bool has_healthy_witness(TimePoint now, const std::string& excluded_host = "") const;
  /// Returns a counted witness that should be removed.
  std::optional<WitnessFailure> find_failure(TimePoint now) const;

 private:
  struct Observation {
    Term term;
    uint64_t added_revision = 0;
    TimePoint start_time;
    TimePoint report_time;
    bool is_stale = false;
    bool is_throttled = false;
    /// The request times of the first and the last healthy report in a row.
    TimePoint healthy_start_time;
    std::optional<TimePoint> healthy_time;
    bool is_healthy = false;
    Lsn flush_lsn;
    /// It serves a stream that requires a replica, and has no active slot.
    bool awaits_replica = false;
    /// Since when this mirror has had an active slot, while the owner awaits a replica.
    std::optional<TimePoint> outdated_slots_time;
    /// Set while its log has a gap above the most advanced active slot: where the last gap ends.
    std::optional<Lsn> gap_end_lsn;
    /// It has skipped log again before closing that gap, so its flush_lsn shows no progress.
    bool is_skipping = false;
    /// What another witness held at target_time, and this one has not reported yet.
    Lsn target_lsn;
    TimePoint target_time;

    bool is_behind() const { return is_skipping || flush_lsn < target_lsn; }
  };

  bool is_healthy(const Observation& observation, TimePoint now) const;
  std::optional<Cause> diagnose(const std::string& host, const Observation& observation,
                                const Observation& other) const;

  DetectionTimes times_;
  ContactSource get_contact_;
  /// The counted witnesses, by name.
  std::map<std::string, Observation> observations_;
};

}  // namespace walwitness
