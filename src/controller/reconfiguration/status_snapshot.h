#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/status_messages.h"
#include "registry/offload_record.h"

namespace walwitness {

/// What the nodes of one stream answered before a claim. A node that has not answered is absent.
struct StatusSnapshot {
  std::map<std::string, Result<DatabaseStatus>> databases;
  /// The active and the previous witnesses. nullopt if the host does not hold the stream.
  std::map<std::string, Result<std::optional<StreamStatus>>> witnesses;
  /// From the replicas' node records.
  std::map<std::string, LogReport> log_reports;
  /// From the registry, after clip_record. Its values are those of some seconds ago.
  std::optional<OffloadRecord> offload_record;

  /// Both return nullptr unless the node answered with a status of the stream.
  const DatabaseStatus* find_database(const std::string& name) const;
  const StreamStatus* find_witness(const std::string& name) const;
  /// Returns nullptr unless the node's probe failed.
  const Error* find_error(const std::string& name) const;
};

/// Returns the primary followed by the replicas.
std::vector<Member> list_database_nodes(const Configuration& configuration);

/// Returns the listed witnesses followed by the previous ones.
std::vector<Member> list_log_hosts(const Configuration& configuration);

/// Returns true if the primary answered, with its configured incarnation, that it serves.
bool is_primary_serving(const Configuration& configuration, const StatusSnapshot& snapshot);
/// Returns true if the primary and a counted witness answered, with their configured
/// incarnations, that they serve.
bool is_serving(const Configuration& configuration, const StatusSnapshot& snapshot);

/// Fails with kConflict if a node knows a term or a revision that `record` does not. Either another
/// change has just replaced the record, or the registry was restored from an older snapshot.
Status check_record_current(const StreamRecord& record, const StatusSnapshot& snapshot);

/// Succeeds if the nodes that answered would show every later term, even one that the registry and
/// all other log hosts have lost: such a term has sealed a member. With `may_use_replicas`, they
/// can replace the witnesses, which misses a term whose primary was added later. See
/// check_record_current.
Status check_later_terms_visible(const Configuration& active, const StatusSnapshot& snapshot,
                                 bool may_use_replicas = false);
std::string describe_unconfirmed_record(const Configuration& active);

/// Returns the end of the node's log that agrees with the configuration, or why that log cannot
/// be continued.
Result<Lsn> get_usable_end(const Configuration& configuration, const DatabaseStatus& node);

/// The log that one node can supply.
struct AvailableLog {
  Lsn begin_lsn;
  Lsn end_lsn;
};

/// Returns the log of every node that answered, by node name.
std::map<std::string, AvailableLog> list_log_ranges(const Configuration& configuration,
                                                    const StatusSnapshot& snapshot);

/// Returns how far a log that ends at `end_lsn` can be extended from `ranges` without a gap.
Lsn find_reachable_end(Lsn end_lsn, const std::map<std::string, AvailableLog>& ranges);

/// A witness's start_lsn is that of its last skip, but the listed witnesses jointly hold all log
/// from the most advanced active slot. Returns that position if all have answered and another one
/// has reached the start_lsn of witness `name`, or else kMaxLsn.
Lsn find_joint_start(const Configuration& configuration, const StatusSnapshot& snapshot,
                     const std::string& name);

}  // namespace walwitness
