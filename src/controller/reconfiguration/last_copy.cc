#include "controller/reconfiguration/last_copy.h"

namespace walwitness {

bool admit_last_copy(const Configuration& base, const std::string& node, StatusSnapshot& snapshot) {
  const DatabaseStatus* status = snapshot.find_database(node);
  if (!status || status->fork_lsn == Lsn{} || status->system_id != base.system_id) return false;
  const std::map<std::string, AvailableLog> ranges = list_log_ranges(base, snapshot);
  for (const auto& [name, range] : ranges) {
    if (snapshot.find_database(name) &&
        find_reachable_end(range.end_lsn, ranges) >= status->fork_lsn) {
      return false;
    }
  }
  DatabaseStatus& admitted = *snapshot.databases.at(node);
  admitted.unusable_reason.clear();
  admitted.flush_position = get_log_position(base.history, admitted.fork_lsn);
  admitted.commit_position = admitted.flush_position;
  return true;
}

void amend_last_copy_response(const StatusSnapshot& snapshot, const std::string& node,
                              SealResponses& responses) {
  const DatabaseStatus* status = snapshot.find_database(node);
  if (!status || status->fork_lsn == Lsn{}) return;
  SealResponse& response = responses[node];
  response.is_log_intact = true;
  response.start_lsn = std::min(status->start_lsn, status->fork_lsn);
  response.flush_lsn = response.commit_lsn = status->fork_lsn;
}

}  // namespace walwitness
