#pragma once

#include "registry/schema.h"
#include "witness/host/cluster_binding.h"
#include "witness/host/rollback_detector.h"
#include "witness/host/stream_directory.h"
#include "witness/offload/object_collector.h"
#include "witness/offload/store_monitor.h"

namespace walwitness {

/// Watches the stream and offload records in the registry, and passes each to its stream. Used only
/// on the control loop.
class RegistryFollower {
 public:
  RegistryFollower(std::string witness_name, StreamDirectory& directory,
                   StoreMonitor& store_monitor, ObjectCollector& object_collector)
      : witness_name_(std::move(witness_name)),
        directory_(directory),
        store_monitor_(store_monitor),
        object_collector_(object_collector) {}

  /// Also raises `marks` to the records, and reports those that are rolled back. Records are
  /// followed only while the registry has the cluster_id of `binding`. `on_checked` receives the
  /// result of ClusterBinding::check_cluster for the first listing, and each later change of it.
  void start_watching(EventLoop& loop, Registry& registry, MarkStore& marks,
                      ClusterBinding& binding, Callback<void> on_checked);
  void stop_watching();

  /// Passes the latest records of stream `name`, or their absence, to the stream.
  void forward_record(const std::string& name);
  /// Returns a stale status for each stream whose record names this witness, and which it does not
  /// have. Reports only `stream` unless it is empty.
  std::vector<StreamStatus> list_missing_streams(const std::string& stream) const;

  /// Returns the active configuration of the highest term that this process has seen in a record of
  /// stream `name`, which outlasts a rollback of the registry, if there is one.
  std::optional<Configuration> find_newest_configuration(const std::string& name) const {
    if (!newest_records_.contains(name)) return std::nullopt;
    return newest_records_.at(name)->active;
  }

 private:
  void receive_entries(ClusterBinding& binding, const std::vector<RegistryEntry>& entries);
  void apply_entry(const RegistryEntry& entry);
  void apply_offload_entry(const RegistryEntry& entry);
  /// Returns true if a stream has runs, which a new marker of the store would disown.
  bool has_offloaded_log() const;

  std::string witness_name_;
  StreamDirectory& directory_;
  StoreMonitor& store_monitor_;
  ObjectCollector& object_collector_;
  std::map<std::string, std::shared_ptr<const OffloadRecord>> offload_records_;
  std::map<std::string, std::shared_ptr<const StreamRecord>> records_;
  std::map<std::string, std::shared_ptr<const StreamRecord>> newest_records_;
  uint64_t registry_cluster_id_ = 0;
  /// By key: the changes of records that have not been applied. Offload records sort first, so a
  /// stream never sees its new owner before an earlier floor.
  std::map<std::string, RegistryEntry> deferred_entries_;
  /// nullopt before the first listing.
  std::optional<bool> is_own_cluster_;
  Callback<void> on_checked_;
  std::set<std::string> missing_streams_;
  std::optional<RollbackDetector> rollback_detector_;
  std::unique_ptr<RegistryWatch> watch_;
};

}  // namespace walwitness
