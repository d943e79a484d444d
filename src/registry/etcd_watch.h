#pragma once

#include "base/exponential_delay.h"
#include "registry/etcd_client.h"

namespace walwitness::etcd {

/// Lists a key range, then follows it from that revision. After a failure it lists the range again,
/// because etcd may have been restored, and may have reused the revisions that the watch has seen.
///
/// A silent stream proves nothing, and etcd 3.4 sends no timely heartbeat. So after each
/// request_timeout of silence, the watch asks the same member in a linearizable read whether the
/// range has changed. It reconnects if that read fails, or finds a change that the stream does not
/// deliver.
class Watch {
 public:
  Watch(EventLoop& loop, Client& client, KeyRange range, Registry::WatchHandler on_change);
  ~Watch() { cancel_requests(); }

 private:
  struct KeyVersion {
    explicit KeyVersion(const RegistryEntry& entry)
        : revision(entry.revision), value_hash(std::hash<std::string>()(entry.value)) {}
    bool operator==(const KeyVersion&) const = default;

    int64_t revision;
    /// A restored etcd can give another value the same revision.
    size_t value_hash;
  };

  void list_keys();
  void apply_listing(Response listing);
  void open_stream();
  void apply_events(Response message);
  /// Reads only the member's revision if `is_revision_probe`, which avoids scanning a prefix.
  void send_probe(bool is_revision_probe);
  void check_probe(const Response& response, bool is_revision_probe);
  void handle_failure(const Error& error);
  void restart_from_listing();
  void cancel_requests();
  void schedule_step(Duration delay, Task step);
  void schedule_probe();
  void report_entries(const std::vector<RegistryEntry>& entries);

  EventLoop& loop_;
  Client& client_;
  const KeyRange range_;
  const std::shared_ptr<Registry::WatchHandler> on_change_;
  /// The existing keys as last reported.
  std::map<std::string, KeyVersion> key_versions_;
  /// key_versions_ is the range's state at this revision. nullopt means that a listing is needed.
  std::optional<int64_t> revision_;
  bool has_reported_listing_ = false;
  size_t member_index_ = 0;
  HttpClient::RequestId stream_id_ = 0;
  HttpClient::RequestId probe_id_ = 0;
  ExponentialDelay retry_delay_;
  Task next_step_;
  std::unique_ptr<Timer> step_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness::etcd
