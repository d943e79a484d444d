#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/data_directory.h"

namespace walwitness::postgres {

/// Keeps NodeRecord::log_report current while a witness has restarted. A new term then waits for
/// every replica, and this one's server may need that term before it can answer. Every method
/// blocks.
class LogReporter {
 public:
  LogReporter(ClusterClient& client, DataDirectory directory, std::string node);

  /// Ignores failures, so call it repeatedly.
  void update_log_report(const Configuration& active);

 private:
  Result<LogReport> query_witnesses(const Configuration& active);
  Result<bool> has_log_after(const Configuration& active, Lsn lsn) const;

  ClusterClient& client_;
  const DataDirectory directory_;
  const std::string node_;
  NodeClient witnesses_;
  LogReport published_report_;
  TimePoint next_check_time_;
};

}  // namespace walwitness::postgres
