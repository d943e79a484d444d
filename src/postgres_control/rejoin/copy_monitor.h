#pragma once

#include "io/monitored_process.h"
#include "postgres_control/commands/cluster_client.h"

namespace walwitness::postgres {

struct CopyMonitorOptions {
  /// Limit of the time for which the primary may not answer.
  Duration source_timeout;
  /// Limit of the time for which the program may print nothing new, while neither it nor the
  /// process that it awaits on the primary works. nullopt for no limit.
  std::optional<Duration> stall_timeout;
  /// Gets the program's last line at each check.
  std::function<void(const std::string&)> on_output;
};

/// Returns a monitor that ends a program which copies from configuration.primary, once that node
/// is replaced or frozen. A frozen server keeps its connections open, so the program would hang.
ProcessMonitor make_copy_monitor(ClusterClient& client, Configuration configuration,
                                 CopyMonitorOptions options);

}  // namespace walwitness::postgres
