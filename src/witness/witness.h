#pragma once

#include <memory>
#include <string>
#include <vector>

#include "journal/journal.h"
#include "protocol/status_messages.h"
#include "registry/schema.h"
#include "walwitness/registry.h"
#include "witness/stream/stream_options.h"

namespace walwitness {

class Adapter;
class ObjectStore;

struct WitnessOptions {
  std::string name;
  std::string zone = "default";
  /// See NodeRecord.
  std::string failure_domain;
  std::string listen_address = "127.0.0.1:0";
  /// The address that is published in the registry. Empty selects the listener's address.
  std::string advertise_address;
  /// One journal each. Absolute paths, because they determine the watermark file names.
  std::vector<std::string> data_directories;
  /// Directory on tmpfs for the watermark files. If empty, only a clean shutdown with a registry
  /// preserves the incarnation.
  std::string runtime_directory;
  /// Applies to every device. directory, watermark_path and trusted_watermark are ignored.
  JournalOptions journal;
  /// Published for placement. Requests that name this witness are not checked against it.
  uint64_t max_stream_count = 1000;
  uint64_t max_write_rate = kDefaultMaxWriteRate;
  StreamOptions stream;
  /// Adapters in addition to the native one.
  std::vector<std::shared_ptr<Adapter>> adapters;
  /// Optional. Takes the log that replicas lag, and must outlive the witness. Needs a registry.
  ObjectStore* object_store = nullptr;
};

/// One loop may fill several roles.
struct WitnessLoops {
  EventLoop* control = nullptr;
  /// At least one.
  std::vector<EventLoop*> shards;
  /// One per data directory.
  std::vector<EventLoop*> devices;
  /// Encrypt and send log to replicas. If there is none, the shards do.
  std::vector<EventLoop*> forwarders;
  /// None, or one per data directory; see JournalOptions::writer_loop.
  std::vector<EventLoop*> writers;
};

struct WitnessMetrics {
  HostStatus status;
  /// One per data directory.
  std::vector<JournalStatistics> journals;
  size_t failed_device_count = 0;
  /// From the receipt of a record's last byte until it may be acknowledged.
  Histogram acknowledge_latency_ns;
};

/// A log host. Created and used on the control loop's thread, or before that loop runs. Destroyed
/// while none of its loops is running a task; without `shut_down`, that is equivalent to a crash.
class Witness {
 public:
  virtual ~Witness() = default;

  /// Returns HOST:PORT of the listener.
  virtual std::string get_address() const = 0;

  /// Thread-safe. `on_done` runs on the control loop. Fails with kUnavailable unless the witness
  /// has started and is not shutting down.
  virtual void collect_metrics(Callback<WitnessMetrics> on_done) = 0;

  /// Stops serving, and saves the watermarks to the registry so that the incarnations survive a
  /// reboot. Completes within a bounded time. An error means only that they were not saved.
  virtual void shut_down(Callback<void> on_done) = 0;
};

/// Listens at once, and recovers the journals on their loops. `on_started` then runs on the control
/// loop; until it has succeeded, requests fail with kUnavailable. A start without watermark files
/// first waits for the registry. `registry` uses the control loop and outlives the witness; if it
/// is null, the witness is configured only by requests. If the name turns out to belong to another
/// node, or the registry to another cluster, `on_started` runs again with an error, and the process
/// should exit.
Result<std::unique_ptr<Witness>> create_witness(const WitnessLoops& loops, Registry* registry,
                                                const WitnessOptions& options,
                                                Callback<void> on_started);

}  // namespace walwitness
