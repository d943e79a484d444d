#pragma once

#include "controller/controller.h"
#include "metrics/monitoring_server.h"
#include "witness/witness.h"

/// The metrics and the readiness of each server. See docs/monitoring.md.
namespace walwitness {

/// Ready once the journals are recovered, while one device works. Use it on the control loop.
MonitoringSource create_witness_source(Witness& witness, std::vector<std::string> data_directories);
/// Ready while the registry answers, whether it is the leader or a standby.
MonitoringSource create_controller_source(const Controller& controller, Registry& registry);

}  // namespace walwitness
