#pragma once

#include <map>
#include <mutex>

#include "registry/schema.h"
#include "tools/bench/harness.h"

namespace walwitness::bench {

struct Endpoint {
  std::string name;
  /// Where the node's clients connect. Empty if the node has not registered.
  std::string address;
  bool operator==(const Endpoint&) const = default;
};

/// A stream's active configuration, as its clients see it.
struct StreamView {
  std::string stream;
  Term term;
  Endpoint primary;
  std::vector<Endpoint> replicas;
  /// The listed ones, the owner first.
  std::vector<std::string> witnesses;
  bool is_reconfiguring = false;
  /// When this process saw the first claim of the reconfiguration that activated `term`.
  TimePoint claim_time;
};

/// When this process saw a reconfiguration's first claim and its activation.
struct Reconfiguration {
  TimePoint claim_time;
  TimePoint activation_time;
};

/// Follows the registry's stream and node records. Thread-safe, but created and destroyed off the
/// loop.
class Topology {
 public:
  using Subscriber = std::function<void(const StreamView& view)>;

  Topology(EventLoop& loop, Registry& registry);
  ~Topology();

  /// Returns the active streams, with shorter names first so that stream-2 precedes stream-10.
  std::vector<std::string> list_streams() const;
  StreamView get_view(const std::string& stream) const;
  /// Returns the records of all nodes, by name.
  std::map<std::string, NodeRecord> get_nodes() const;
  std::vector<Reconfiguration> get_reconfigurations(const std::string& stream) const;
  /// Replaces the subscriber, which gets the current views and later ones, and must not block.
  void set_subscriber(Subscriber subscriber);

  /// Blocks on a linearizable read, and returns each stream's active configuration.
  Result<std::map<std::string, Configuration>> read_configurations() const;

 private:
  struct StreamState {
    StreamRecord record;
    std::optional<TimePoint> claim_time;
    std::vector<Reconfiguration> reconfigurations;
  };

  void apply_entry(const RegistryEntry& entry);
  StreamView build_view(const std::string& stream) const;

  EventLoop& loop_;
  Registry& registry_;
  mutable std::mutex mutex_;
  std::map<std::string, StreamState> streams_;
  std::map<std::string, NodeRecord> nodes_;
  Subscriber subscriber_;
  std::unique_ptr<RegistryWatch> watch_;
};

}  // namespace walwitness::bench
