#pragma once

#include <set>

#include "protocol/mark_messages.h"
#include "registry/schema.h"

/// Orders marks, and counts the votes of the log hosts that store them. Performs no I/O.
namespace walwitness {

RegistryMark make_stream_mark(const StreamRecord& record);

/// Returns true if a registry that has held `known` can hold `offered` later only after a rollback.
bool supersedes(const RegistryMark& known, const RegistryMark& offered);

std::string describe_conflict(const std::string& host, const RegistryMark& known,
                              const RegistryMark& offered);

/// A registered log host.
struct Voter {
  std::string name;
  std::string address;
  std::string zone;
  /// A drained host has no vote, so that a retired one does not count as unreachable.
  bool is_draining = false;
  bool operator==(const Voter&) const = default;
};

/// Each zone has one vote, which its hosts share equally, so that no zone outweighs another.
enum class VoteShare : uint8_t { kMinority, kHalf, kMajority };

/// Returns the share of the votes that `hosts` hold. Without any vote it is kHalf.
VoteShare count_votes(const std::vector<Voter>& voters, const std::set<std::string>& hosts);

/// Returns true if no set of hosts with half of the votes is disjoint from `hosts`.
bool holds_majority(const std::vector<Voter>& voters, const std::set<std::string>& hosts);

/// Returns true if one of the store's running `process_ids` shows that it has not been restored
/// since `record` was written, or if `record` lists none.
bool is_store_continuous(const ClusterRecord& record, const std::vector<uint64_t>& process_ids);

inline constexpr std::string_view kStoreRestartMessage =
    "every member of etcd has restarted, so it may have been restored, and only log hosts with "
    "more "
    "than half of the votes can exclude that";

struct RegistryStatus : RegistryHealth {
  /// Why the registry is known to have lost writes. Empty if it is not.
  std::string rollback_reason;
};

/// Returns the report of a rollback in `entry`, or an empty string.
std::string decode_rollback_reason(const RegistryEntry& entry);

/// Returns why the registry has been restored, or an empty string. `store_id` is the result of
/// Registry::get_store_id after `record` was read.
std::string describe_restore(const ClusterRecord& record, uint64_t store_id);

/// Returns an empty record if `entry` is missing or malformed.
ClusterRecord decode_cluster_entry(const RegistryEntry& entry);

}  // namespace walwitness
