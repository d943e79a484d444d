#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/histogram.h"
#include "controller/reconfiguration/reconfiguration_options.h"
#include "registry/mark_rules.h"

namespace walwitness {

struct ControllerOptions {
  std::string name = "controller";
  /// See ControllerRecord. If empty, the controller writes none.
  std::vector<std::string> machine_names;
  /// ZONE/NAME, or empty.
  std::string failure_domain;
  /// The ZONE/NAME of etcd's members, by the HOST or HOST:PORT that they advertise.
  std::map<std::string, std::string> registry_failure_domains;
  /// If false, no replica is promoted and no witness is replaced, except to finish what an
  /// operator began. Restarted members are still reconfigured in place.
  bool is_auto_failover_enabled = true;
  /// A primary that is silent for this long has failed. The poll interval, the timeout for log
  /// hosts and the backoff delays are multiples of it.
  Duration failure_timeout = kDefaultFailureTimeout;
  /// etcd raises a value below 2 s.
  Duration lease_time_to_live = std::chrono::seconds(2);
  /// Covers the streams of a full log host.
  size_t max_reconfiguration_count = 1024;
  /// Limits concurrent probes, edits and notifications, each kind separately.
  size_t max_request_count = 1024;
  /// How often a stream's offloaded runs, slots and floor are written to the registry.
  Duration offload_record_interval = std::chrono::seconds(10);
  ReconfigurationOptions reconfiguration;
};

struct CauseStatistics {
  uint64_t activated_count = 0;
  /// Ended before a claim, so that nothing was fenced.
  uint64_t refused_count = 0;
  /// Ended with an error after a claim.
  uint64_t failed_count = 0;
  /// Another controller or an operator changed the stream first.
  uint64_t superseded_count = 0;
  /// From the decision until the primary and the witness served, for activated reconfigurations.
  Histogram duration_microseconds;
};

struct ControllerStatistics {
  bool is_leader = false;
  /// How often this controller became the leader.
  uint64_t leadership_count = 0;
  uint64_t stream_count = 0;
  uint64_t host_count = 0;
  uint64_t unreachable_host_count = 0;
  uint64_t running_reconfiguration_count = 0;
  uint64_t edit_count = 0;
  std::map<Cause, CauseStatistics> reconfigurations;
  RegistryStatus registry;
};

struct StreamStatistics {
  std::string stream;
  Term term;
  /// The name of the Cause of that term, whoever activated it. Empty if it is not known.
  std::string_view cause;
  /// This controller's reconfigurations that were refused or failed.
  uint64_t failure_count = 0;
  uint64_t counted_witness_count = 0;
  uint64_t configured_witness_count = 0;
  /// Since 1970: when the last override was used, or 0.
  Duration override_time{};
};

/// Detects failures and reconfigures streams while it holds the leader lease. Keeps no state of its
/// own, and may be destroyed at any time.
class Controller {
 public:
  virtual ~Controller() = default;

  virtual ControllerStatistics get_statistics() const = 0;
  virtual std::vector<StreamStatistics> list_stream_statistics() const = 0;
  /// Starts nothing new, lets running reconfigurations finish and releases the leadership, so that
  /// a standby need not wait for the lease to expire.
  virtual void stop(Task on_stopped) = 0;
};

std::unique_ptr<Controller> create_controller(EventLoop& loop, Registry& registry,
                                              const ControllerOptions& options);

}  // namespace walwitness
