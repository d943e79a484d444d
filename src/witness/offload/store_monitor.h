#pragma once

#include "witness/offload/offload_context.h"

namespace walwitness {

/// Reads the object store's marker at intervals, and publishes the result in the OffloadHost. Used
/// only on the control loop.
class StoreMonitor {
 public:
  StoreMonitor(EventLoop& loop, OffloadHost& host, Duration probe_interval);

  /// Starts the probes once `cluster_id` is not 0. A missing marker is created only if
  /// `may_create_marker`, and only until one has been read.
  void set_cluster(uint64_t cluster_id, bool may_create_marker);
  /// Returns the error of the last probe, or an empty string.
  const std::string& get_error() const { return error_; }

 private:
  void start_probe();
  void record_failure(const Error& error);
  void finish_probe(const Result<uint64_t>& store_id);

  EventLoop& loop_;
  OffloadHost& host_;
  Duration probe_interval_;
  bool may_create_marker_ = false;
  std::string error_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> timeout_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
