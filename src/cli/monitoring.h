#pragma once

#include "metrics/monitoring_server.h"
#include "program/runtime.h"

namespace walwitness {

/// Adds --metrics-listen.
void add_monitoring_option(CLI::App& command, std::string& address);

/// Serves `source` and the process's own metrics on the main loop. Returns nullptr if `address` is
/// empty.
Result<std::unique_ptr<MonitoringServer>> start_monitoring(Runtime& runtime,
                                                           const ServerOptions& options,
                                                           const std::string& address,
                                                           MonitoringSource source);

}  // namespace walwitness
