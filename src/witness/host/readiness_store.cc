#include "witness/host/readiness_store.h"

#include "protocol/failover_policy.h"

namespace walwitness {

ReadinessStore::ReadinessStore(EventLoop& loop, Registry& registry)
    : loop_(loop),
      leader_watch_(registry.watch(kLeaderKey, Registry::Match::kKey, [this](const auto& entries) {
        for (const RegistryEntry& entry : entries) handle_leader_change(entry);
      })) {}

void ReadinessStore::handle_leader_change(const RegistryEntry& entry) {
  const Result<LeaderRecord> leader = decode_record<LeaderRecord>(entry.value);
  is_report_expected_ = !leader || leader->checks_readiness;
  if (entry.revision != 0) return;
  entries_.clear();
  report_expiry_time_ = {};
}

void ReadinessStore::store_report(const ReportReadiness& report) {
  const TimePoint now = loop_.get_time();
  is_report_expected_ = true;
  report_expiry_time_ = now + ReportReadiness::kValidity;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  for (const StreamReadiness& stream : report.streams) {
    entries_[stream.stream] = {stream, report_expiry_time_};
  }
}

void ReadinessStore::fill_status(StreamStatus& status, const StreamRecord* record) const {
  if (status.role == WitnessRole::kRetired) return;
  if (!is_report_expected_) {
    if (!record || !(has_failover_policy(record->active) || uses_mirrors(record->active))) return;
    status.readiness = {
        .problem =
            "the leading controller is of release 0.1.0, and ignores a "
            "stream with a priority, a maintenance pause or an added log host; upgrade it"};
    return;
  }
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
