#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tests/environment/scheduler.h"
#include "walwitness/registry.h"

namespace walwitness::simulation {

class Loop;
class Machine;

struct RegistryOptions {
  /// One-way latency between a client and the registry.
  DurationRange latency{std::chrono::microseconds(200), std::chrono::milliseconds(2)};
  /// Added to the latency of each watch notification after the first.
  DurationRange watch_delay{};
  Duration request_timeout = std::chrono::seconds(2);
  /// Probability that a request reports kTimeout or kUnavailable. It is then dropped, executed, or
  /// executed up to request_timeout after the error was reported.
  double failure_probability = 0;
};

/// A linearizable store with the semantics of etcd.
class RegistryServer {
 public:
  struct Entry {
    /// nullopt for a deleted key.
    std::optional<std::string> value;
    int64_t revision = 0;
    int64_t lease_id = 0;
  };
  struct Lease {
    Duration time_to_live;
    TimePoint deadline;
  };
  struct Image {
    std::map<std::string, Entry> entries;
    int64_t revision = 0;
    std::map<int64_t, Lease> leases;
  };

  explicit RegistryServer(Scheduler& scheduler) : scheduler_(scheduler) {}

  RegistryOptions options;
  /// Optional. Invoked inside each change of a key; a deleted key has revision 0.
  std::function<void(const RegistryEntry&)> on_change;

  /// Both act at once, regardless of faults.
  std::vector<RegistryEntry> read(const std::string& key, Registry::Match match) const;
  Result<int64_t> write(const RegistryWrite& request);

  void set_available(bool is_available) { is_available_ = is_available; }
  void set_partitioned(const Machine& machine, bool is_partitioned);
  /// Ends the outage and all partitions.
  void heal_all();
  void expire_leases();
  Image copy_image() const { return {entries_, revision_, leases_}; }
  /// Rolls back as a copy of the files does. Requests in flight are executed afterwards, and
  /// on_change is not invoked.
  void restore_image(const Image& image);
  /// With restore_image, rolls back as the restore of a snapshot with a new token does.
  void change_store_id() { ++store_id_; }
  uint64_t get_store_id() const { return store_id_; }
  /// Restarts every server process without a loss of data. restore_image does so too.
  void restart_processes() { ++restart_count_; }
  uint64_t get_process_id() const { return 1 + restart_count_ + restore_count_; }

  // The remaining members serve Process and the Registry implementation.

  std::unique_ptr<Registry> create_client(Loop& loop);
  bool is_reachable(const Machine& machine) const;
  uint64_t get_restore_count() const { return restore_count_; }
  int64_t get_revision() const { return revision_; }
  /// Returns the matching keys that changed after `revision`, in revision order.
  std::vector<RegistryEntry> list_changes(const std::string& key, Registry::Match match,
                                          int64_t revision) const;
  /// Runs `task` once, inside the next change of any key.
  void wait_for_change(Task task) { change_waiters_.push_back(std::move(task)); }
  int64_t grant_lease(Duration time_to_live);
  Status renew_lease(int64_t lease_id);

 private:
  void change_key(const std::string& key, std::optional<std::string> value, int64_t lease_id);
  void expire_lease(int64_t lease_id);

  Scheduler& scheduler_;
  std::map<std::string, Entry> entries_;
  /// The key of each entry, by the revision of its last change.
  std::map<int64_t, std::string> keys_by_revision_;
  int64_t revision_ = 1;
  std::map<int64_t, Lease> leases_;
  int64_t last_lease_id_ = 0;
  uint64_t restore_count_ = 0;
  uint64_t restart_count_ = 0;
  uint64_t store_id_ = 1;
  std::vector<Task> change_waiters_;
  bool is_available_ = true;
  std::set<const Machine*> partitioned_machines_;
};

}  // namespace walwitness::simulation
