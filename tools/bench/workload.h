#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "walwitness/result.h"
#include "walwitness/types.h"

/// The load and the faults of a benchmark. See docs/benchmarking.md.
namespace walwitness::bench {

enum class Arrival : uint8_t { kPoisson, kBursty, kClosed };
enum class PayloadKind : uint8_t { kRandom, kLedger };

inline const std::map<std::string, Arrival> kArrivalNames = {
    {"poisson", Arrival::kPoisson}, {"bursty", Arrival::kBursty}, {"closed", Arrival::kClosed}};
inline const std::map<std::string, PayloadKind> kPayloadNames = {{"random", PayloadKind::kRandom},
                                                                 {"ledger", PayloadKind::kLedger}};

inline constexpr uint64_t kMinRecordSize = 16;
inline constexpr uint64_t kMaxRecordSize = 64 * kMiB;
inline constexpr uint64_t kMaxWorkloadFileBytes = kMiB;

struct SizeClass {
  uint64_t byte_count = 0;
  double weight = 1;
};

/// An interval in which a group's rate is multiplied.
struct Surge {
  double factor = 1;
  /// Time after the warm-up.
  Duration start_offset{};
  Duration duration{};
};

/// Streams that share a traffic pattern and are reported together.
struct Group {
  std::string name = "main";
  uint64_t stream_count = 1;
  /// Mean commits per second, over all streams of the group. Unused with Arrival::kClosed.
  double rate = 1000;
  /// Zipf exponents. 0 is uniform.
  double stream_skew = 0;
  double key_skew = 0;
  uint64_t key_count = 1000;
  Arrival arrival = Arrival::kPoisson;
  /// A bursty stream runs at burst_factor times its mean rate for 1/burst_factor of each period.
  double burst_factor = 5;
  Duration burst_period = std::chrono::milliseconds(200);
  Surge surge;
  /// Outstanding commits per closed-loop stream.
  uint64_t concurrency = 1;
  std::vector<SizeClass> sizes = {{1500}};
  PayloadKind payload = PayloadKind::kRandom;
  uint64_t connection_count = 1;
  /// Reads per second on each primary, and on each replica.
  double primary_read_rate = 10;
  double replica_read_rate = 10;
  /// 0 leaves the streams' retention cap unchanged.
  uint64_t cap_bytes = 0;
};

enum class FaultAction : uint8_t {
  kKill,
  kDestroyDisk,
  kRestoreDisk,
  kPause,
  kPartition,
  kRestart,
  kPromote,
  kMove,
  kDrain,
};
enum class Role : uint8_t { kPrimary, kReplica, kLogHost, kController, kEtcd };

inline const std::map<std::string, FaultAction> kFaultActionNames = {
    {"kill", FaultAction::kKill},
    {"destroy_disk", FaultAction::kDestroyDisk},
    {"restore_disk", FaultAction::kRestoreDisk},
    {"pause", FaultAction::kPause},
    {"partition", FaultAction::kPartition},
    {"restart", FaultAction::kRestart},
    {"promote", FaultAction::kPromote},
    {"move", FaultAction::kMove},
    {"drain", FaultAction::kDrain}};
inline const std::map<std::string, Role> kRoleNames = {{"primary", Role::kPrimary},
                                                       {"replica", Role::kReplica},
                                                       {"log_host", Role::kLogHost},
                                                       {"controller", Role::kController},
                                                       {"etcd", Role::kEtcd}};

template <typename T>
std::string get_name(const std::map<std::string, T>& names, T value) {
  for (const auto& [name, candidate] : names) {
    if (candidate == value) return name;
  }
  return {};
}

struct Fault {
  /// Time after the warm-up.
  Duration start_offset{};
  FaultAction action = FaultAction::kKill;
  Role role = Role::kPrimary;
  /// Restrict the candidates, unless empty.
  std::string group;
  std::string region;
  /// Nodes, or streams for promote and move. 0 selects every candidate.
  uint64_t target_count = 1;
  /// Draws the targets at random instead of taking the first candidates.
  bool is_random = false;
  /// Time until the fault is undone. nullopt undoes it when the load has ended.
  std::optional<Duration> duration;
  /// For restore_disk: time between taking the copy and killing the node.
  Duration copy_age = std::chrono::seconds(1);
  /// For partition: a region, a lab node, or empty for every peer.
  std::string peer;
  bool is_one_way = false;
  /// The fault fails unless every stream serves again after it is undone.
  bool awaits_recovery = false;
};

/// One fault at a time, each after the cluster has recovered from the previous one.
struct RandomFaults {
  std::vector<FaultAction> actions;
  std::vector<Role> roles = {Role::kPrimary, Role::kReplica, Role::kLogHost};
  Duration mean_interval = std::chrono::seconds(2);
  Duration max_duration = std::chrono::seconds(3);
};

struct Timing {
  Duration warmup = std::chrono::seconds(1);
  Duration duration = std::chrono::seconds(10);
  Duration window = std::chrono::seconds(1);
  /// A commit that takes longer has failed.
  Duration commit_timeout = std::chrono::seconds(5);
};

struct Workload {
  uint64_t seed = 1;
  Timing timing;
  std::vector<Group> groups;
  /// Arguments of `walwitness-lab up`.
  std::vector<std::string> lab_arguments;
  std::vector<Fault> faults;
  RandomFaults random_faults;
};

/// One stream's share of a workload.
struct StreamLoad {
  const Group* group = nullptr;
  size_t group_index = 0;
  double rate = 0;
  uint64_t seed = 0;
};

/// Lists the streams in group order, each group's busiest first. They point into `workload`.
std::vector<StreamLoad> list_streams(const Workload& workload);

/// Returns true if `action` can be applied to nodes of `role`.
bool is_applicable(FaultAction action, Role role);

Status validate_workload(const Workload& workload);

/// Parses "SIZE" or "SIZE:WEIGHT,SIZE:WEIGHT,...".
Result<std::vector<SizeClass>> parse_size_mixture(std::string_view text);

/// Parses and validates a TOML workload. `source_name` appears in error messages.
Result<Workload> parse_workload(std::string_view text, const std::string& source_name);

}  // namespace walwitness::bench
