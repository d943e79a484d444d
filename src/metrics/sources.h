#pragma once

#include "controller/controller.h"
#include "metrics/monitoring_server.h"
#include "witness/witness.h"

/// The metrics and the readiness of each server. See docs/monitoring.md.
namespace walwitness {

class ThreadedStore;

/// Ready once the journals are recovered, while one device works. Use it on the control loop.
/// `store` is the witness's object store, if it has one.
MonitoringSource create_witness_source(Witness& witness, std::vector<std::string> data_directories,
                                       const ThreadedStore* store = nullptr);
void add_object_store_metrics(MetricWriter& writer, const ThreadedStore& store,
                              const HostStatus& host);
/// Ready while the registry answers, whether it is the leader or a standby.
MonitoringSource create_controller_source(const Controller& controller, Registry& registry);

}  // namespace walwitness
