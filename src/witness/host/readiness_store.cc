#include "witness/host/readiness_store.h"

namespace walwitness {

ReadinessStore::ReadinessStore(EventLoop& loop, Registry& registry)
    : loop_(loop),
      leader_watch_(registry.watch(kLeaderKey, Registry::Match::kKey, [this](const auto& entries) {
        for (const RegistryEntry& entry : entries) handle_leader_change(entry);
      })) {}

void ReadinessStore::handle_leader_change(const RegistryEntry& entry) {
  if (entry.revision != 0) return;
  entries_.clear();
  report_expiry_time_ = {};
}

void ReadinessStore::store_report(const ReportReadiness& report) {
  const TimePoint now = loop_.get_time();
  report_expiry_time_ = now + ReportReadiness::kValidity;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  for (const StreamReadiness& stream : report.streams) {
    entries_[stream.stream] = {stream, report_expiry_time_};
  }
}

void ReadinessStore::fill_status(StreamStatus& status) const {
  if (status.role == WitnessRole::kRetired) return;
  const TimePoint now = loop_.get_time();
  const auto entry = entries_.find(status.stream);
  if (entry != entries_.end() && now < entry->second.expiry_time &&
      entry->second.readiness.term == status.term) {
    status.readiness = entry->second.readiness;
    return;
  }
  status.readiness = {
      .problem = now < report_expiry_time_
                     ? fmt::format("the controller has not checked term={} yet", status.term)
                     : "no controller reports to the log host, so no failover would start; start "
                       "a controller, and check that it reaches etcd and the log host"};
}

}  // namespace walwitness
