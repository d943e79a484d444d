#include "controller/leadership/leader_monitor.h"

namespace walwitness {

void LeaderMonitor::record_status(TimePoint now, const HostStatus& status) {
  Report& report = reports_.try_emplace(status.name, Report{now, now}).first->second;
  const TimePoint contact_time =
      now - report.time < times_.probe_timeout ? report.contact_time : now;
  // A host that nobody could reach has missed the leader for no fault of the leader's.
  report = {contact_time, now, status.leadership,
            std::min(status.leader_silence, now - contact_time)};
}

bool LeaderMonitor::is_leader_lost(uint64_t leadership, const std::vector<Voter>& voters,
                                   TimePoint now) const {
  std::set<std::string> hosts;
  for (const auto& [host, report] : reports_) {
    if (report.leadership != leadership || now - report.time >= times_.probe_timeout) continue;
    if (report.leader_silence < times_.failure_timeout) return false;
    hosts.insert(host);
  }
  return leadership != 0 && !hosts.empty() && count_votes(voters, hosts) != VoteShare::kMinority;
}

}  // namespace walwitness
