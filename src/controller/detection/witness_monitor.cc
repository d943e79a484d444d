#include "controller/detection/witness_monitor.h"

#include <algorithm>

#include "controller/maintenance/witness_rules.h"

namespace walwitness {
namespace {

/// Twice the interval at which an idle mirror copies the slots.
constexpr Duration kSlotCopyTimeout = std::chrono::seconds(2);

}  // namespace

WitnessMonitor::WitnessMonitor(const DetectionTimes& times, ContactSource get_contact)
    : times_(times), get_contact_(std::move(get_contact)) {}

void WitnessMonitor::follow_configuration(const Configuration& active, TimePoint now) {
  std::map<std::string, Observation> previous = std::exchange(observations_, {});
  for (const Member& witness : list_counted_witnesses(active)) {
    const auto known = previous.find(witness.name);
    const bool is_known = known != previous.end() && known->second.term == active.term &&
                          known->second.added_revision == witness.added_revision;
    observations_[witness.name] =
        is_known ? known->second : Observation{active.term, witness.added_revision, now, now};
  }
}

void WitnessMonitor::record_report(const Configuration& active, const std::string& host,
                                   TimePoint request_time, const StreamStatus* status) {
  const auto entry = observations_.find(host);
  if (entry == observations_.end() || request_time < entry->second.start_time) return;
  Observation& observation = entry->second;
  const Member& witness = *find_witness(active, host);
  const bool is_serving = is_witness_serving(active, witness, status);
  const bool was_healthy = is_healthy(observation, request_time) && observation.is_healthy;
  observation.report_time = request_time;
  observation.is_stale =
      status && (status->incarnation != witness.incarnation ||
                 (status->term == active.term && status->role == WitnessRole::kStale));
  observation.is_healthy = is_serving && status->is_primary_connected &&
                           !status->is_primary_stalled &&
                           status->primary_silence < times_.suspicion_timeout;
  if (observation.is_healthy) observation.healthy_time = request_time;
  if (!was_healthy) observation.healthy_start_time = request_time;
  observation.is_throttled = is_serving && !status->throttle_reason.empty();
  observation.flush_lsn = is_serving ? status->flush_lsn : Lsn{};
  observation.awaits_replica = is_serving && active.require_replica &&
                               std::ranges::none_of(status->slots, [](const SlotStatus& entry) {
                                 return entry.slot.state == SlotState::kActive;
                               });
  const auto owner = observations_.find(active.witness.name);
  if (!is_serving || observation.awaits_replica || owner == observations_.end() ||
      !owner->second.awaits_replica) {
    observation.outdated_slots_time.reset();
  } else if (!observation.outdated_slots_time) {
    observation.outdated_slots_time = request_time;
  }
  const bool has_gap = observation.is_healthy && !has_required_log(active, *status);
  observation.is_skipping =
      has_gap &&
      (observation.is_skipping || status->start_lsn > observation.gap_end_lsn.value_or(kMaxLsn));
  observation.gap_end_lsn = has_gap ? std::optional(status->start_lsn) : std::nullopt;
  if (observation.is_behind()) return;
  observation.target_time = request_time;
  for (const auto& [name, other] : observations_) {
    if (name != host) observation.target_lsn = std::max(observation.target_lsn, other.flush_lsn);
  }
}

bool WitnessMonitor::is_healthy(const Observation& observation, TimePoint now) const {
  return observation.healthy_time && now - *observation.healthy_time < times_.probe_timeout;
}

bool WitnessMonitor::has_healthy_witness(TimePoint now, const std::string& excluded_host) const {
  return std::ranges::any_of(observations_, [&](const auto& entry) {
    return entry.first != excluded_host && is_healthy(entry.second, now);
  });
}

std::optional<WitnessFailure> WitnessMonitor::find_failure(TimePoint now) const {
  for (const auto& [other_name, other] : observations_) {
    if (!other.is_healthy || !is_healthy(other, now)) continue;
    for (const auto& [name, observation] : observations_) {
      if (name == other_name) continue;
      if (const std::optional<Cause> cause = diagnose(name, observation, other)) {
        return WitnessFailure{name, *cause};
      }
    }
  }
  return std::nullopt;
}

std::optional<Cause> WitnessMonitor::diagnose(const std::string& host,
                                              const Observation& observation,
                                              const Observation& other) const {
  if (get_contact_(host).silence >= times_.host_timeout) return Cause::kWitnessFailed;
  if (observation.is_stale) return Cause::kWitnessStale;
  // Each verdict needs a report from a time at which the other witness had long been healthy.
  const auto has_lasted = [&](TimePoint start_time, Duration timeout) {
    return observation.report_time - std::max(start_time, other.healthy_start_time) >= timeout;
  };
  if (!observation.healthy_time) {
    if (!has_lasted(observation.start_time, times_.setup_timeout)) return std::nullopt;
    return Cause::kLinkFailed;
  }
  if (has_lasted(*observation.healthy_time, times_.failure_timeout)) return Cause::kLinkFailed;
  // A mirror that cannot copy the owner's slots acknowledges commits that must wait.
  if (observation.outdated_slots_time && other.awaits_replica &&
      has_lasted(*observation.outdated_slots_time, kSlotCopyTimeout)) {
    return Cause::kLinkFailed;
  }
  const bool is_behind = observation.is_behind() && !other.gap_end_lsn &&
                         other.flush_lsn >= observation.target_lsn &&
                         !(observation.is_throttled && other.is_throttled);
  if (is_behind && has_lasted(std::max(observation.target_time, observation.healthy_start_time),
                              times_.failure_timeout)) {
    return Cause::kWitnessSlow;
  }
  return std::nullopt;
}

}  // namespace walwitness
