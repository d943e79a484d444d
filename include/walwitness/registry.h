#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "walwitness/event_loop.h"

namespace walwitness {

struct RegistryEntry {
  std::string key;
  std::string value;
  /// Revision of the last change to the key. 0 means that the key does not exist.
  int64_t revision = 0;
};

struct RegistryWrite {
  std::string key;
  /// nullopt deletes the key.
  std::optional<std::string> value;
  /// If set, the write fails with kConflict unless the key has this revision.
  std::optional<int64_t> expected_revision;
  /// If not 0, the key is deleted when this lease expires.
  int64_t lease_id = 0;
  /// Replaces expected_revision: the key must have this value. A store that was restored from a
  /// snapshot reuses revisions.
  std::optional<std::string> expected_value;
  /// If set, expected_revision and expected_value apply to this key instead. A write has only one
  /// comparison, because etcd runs with max-txn-ops=1.
  std::optional<std::string> compared_key;
};

struct RegistryHealth {
  /// The store has reached its quota, and refuses writes.
  bool is_full = false;
  /// Of one member, and known only while a controller monitors the store: the size that counts
  /// against the quota, and the part of it that is not free for reuse.
  uint64_t database_bytes = 0;
  uint64_t used_bytes = 0;
};

/// One voting server of the store.
struct RegistryMember {
  /// Each HOST:PORT that it advertises.
  std::vector<std::string> addresses;
  /// False if it is known to be down, or cut off from the others.
  bool is_reachable = true;
};

/// Destruction ends the watch.
class RegistryWatch {
 public:
  virtual ~RegistryWatch() = default;
};

/// A linearizable key-value store. Used only on its loop's thread. Every request completes within
/// a bounded time; after kUnavailable or kTimeout the outcome of a write is unknown. No callback is
/// invoked after destruction.
class Registry {
 public:
  enum class Match : uint8_t { kKey, kPrefix };
  /// The first call lists every matching key, as of a linearizable read made after `watch` was
  /// called. Later calls list changed keys in revision order; a deleted key has revision 0.
  /// Intermediate values can be skipped.
  using WatchHandler = std::function<void(const std::vector<RegistryEntry>& entries)>;

  virtual ~Registry() = default;

  /// Returns the existing keys, sorted.
  virtual void read(const std::string& key, Match match,
                    Callback<std::vector<RegistryEntry>> on_done) = 0;
  /// Returns the revision of the write.
  virtual void write(RegistryWrite request, Callback<int64_t> on_done) = 0;
  /// Retries by itself for as long as the registry is unavailable.
  virtual std::unique_ptr<RegistryWatch> watch(const std::string& key, Match match,
                                               WatchHandler on_change) = 0;
  /// Returns the lease_id.
  virtual void grant_lease(Duration time_to_live, Callback<int64_t> on_done) = 0;
  /// Fails with kNotFound if the lease expired.
  virtual void renew_lease(int64_t lease_id, Callback<void> on_done) = 0;
  /// Lets every present and future controller read a key outside the registry's own, and write it
  /// if `is_writable`. A key that ends with '/' is a prefix. Needs an operator. The default is that
  /// of a store without access control.
  virtual void share_with_controllers(const std::string& /*key*/, bool /*is_writable*/,
                                      const Callback<void>& on_done) {
    on_done({});
  }

  /// Identifies the store that sent the last response. A restore from a snapshot can change it. 0
  /// if it is not known.
  virtual uint64_t get_store_id() const { return 0; }
  /// Returns an ID for each server process of the store that answers. No process outlives a
  /// restore. Completes early once one of `expected_ids` has answered, and never inside the call
  /// unless the store has no such IDs.
  virtual void list_process_ids(const std::vector<uint64_t>& /*expected_ids*/,
                                const std::function<void(std::vector<uint64_t>)>& on_done) {
    on_done({});
  }
  /// Empty until a periodic check has listed them; see start_monitoring.
  virtual std::vector<RegistryMember> get_members() const { return {}; }

  // The defaults below are those of a store without a quota.

  /// Reports only is_full.
  virtual void check_health(const Callback<RegistryHealth>& on_done) { on_done(RegistryHealth{}); }
  /// Checks the health periodically, and compacts the store's history when it grows.
  virtual void start_monitoring() {}
  /// Returns the result of the last periodic check.
  virtual RegistryHealth get_health() const { return {}; }
};

struct EtcdOptions {
  /// http:// or https:// URLs of the members, tried in order.
  std::vector<std::string> urls;
  /// Client certificate and trusted CA for https:// URLs. They also identify the etcd user.
  std::optional<TlsFiles> tls;
  Duration request_timeout = std::chrono::seconds(2);
  /// With `tls`, refuses http:// URLs and an etcd that does not check permissions.
  bool require_authentication = true;
};

/// Fails only for invalid options; connections are made on demand.
Result<std::unique_ptr<Registry>> create_etcd_registry(EventLoop& loop, const EtcdOptions& options);

}  // namespace walwitness
