#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/cluster_state.h"
#include "controller/reconfiguration/status_snapshot.h"

/// What the status command shows.
namespace walwitness {

struct ReplicaSummary {
  std::string name;
  /// False if neither the witness nor the replica answered. The state is then kResyncing.
  bool is_known = false;
  SlotStatus status;
  uint64_t lag_bytes = 0;
  /// 0 if it is not known.
  Lsn replay_lsn;
  /// Committed log that the replica has not applied. nullopt if it is not known.
  std::optional<uint64_t> replay_lag_bytes;
  /// Empty if the replica could take over now.
  std::string unpromotable_reason;
};

struct WitnessSummary {
  Member member;
  /// 0 if the host did not report the stream.
  Lsn flush_lsn;
  /// Empty if it stores the log that the primary sends.
  std::string problem;
  StreamLatency latency;
};

struct StreamSummary {
  StreamRecord record;
  /// serving, creating, reconfiguring, no_primary, primary_stalled, stale_witness, not_serving or
  /// unknown.
  std::string state;
  /// False if the witness did not report the stream. The positions then come from the database
  /// nodes, and are lower bounds.
  bool is_known = false;
  /// The witness's report, without its slots.
  StreamStatus status;
  std::vector<ReplicaSummary> replicas;
  std::vector<WitnessSummary> witnesses;
  /// Not empty if the stream should have two witnesses, and a log host's failure would pause it.
  std::string witness_problem;
  /// Not empty if a counted witness is too far from the primary.
  std::string latency_problem;
  /// See NodeRecord::agent_progress. By node, without empty values.
  std::map<std::string, std::string> agent_progress;
  /// See PendingRestart::reason. By node, without empty values.
  std::map<std::string, std::string> pending_restarts;
  /// Where clients connect. Empty if the primary has not registered.
  std::string primary_address;
  bool is_auto_failover_enabled = true;
  /// status.unprotected_reason repeats the unpromotable_reason of each replica that has a slot.
  bool is_unprotected_by_replicas = false;
  /// Of the log hosts that answered.
  std::vector<OrphanStatus> orphans;
};

struct HostSummary {
  NodeRecord node;
  /// up, failed or unreachable.
  std::string state;
  std::string failure;
  bool is_draining = false;
  bool is_catch_up_starved = false;
  uint64_t stream_count = 0;
  uint64_t usable_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t disk_bytes = 0;
  /// See HostStatus.
  uint64_t object_store_id = 0;
  std::string object_store_error;
  /// Also of deleted streams.
  std::vector<OrphanStatus> orphans;
};

struct ClusterStatus {
  /// Empty if no controller is the leader.
  std::string leader;
  std::vector<StreamSummary> streams;
  std::vector<HostSummary> hosts;
  bool is_filtered = false;
  RegistryStatus registry;
};

/// By name.
using HostAnswers = std::map<std::string, Result<HostStatus>>;

/// `snapshot` holds the answers of the database nodes, which matter only if no witness reports the
/// stream.
StreamSummary summarize_stream(const StreamRecord& record, const HostAnswers& hosts,
                               const StatusSnapshot& snapshot);
HostSummary summarize_host(const HostState& state, const Result<HostStatus>& status);

/// Returns true unless the stream serves, is protected and unthrottled, has its witnesses near
/// its primary, and can promote each replica.
bool has_problem(const StreamSummary& stream);
/// Keeps the streams in `names`, or all if it is empty, and of those only the ones with a problem
/// if `needs_problem`. Keeps their log hosts. Fails if a name is not that of a stream.
Result<ClusterStatus> filter_status(ClusterStatus status, const std::vector<std::string>& names,
                                    bool needs_problem);

/// Returns a sentence that says what is kept where, and what the operator can do.
std::string describe_orphan(const OrphanStatus& orphan);

/// Returns nullptr unless the host answered and lists the stream.
const StreamStatus* find_stream_report(const Configuration& active, const Result<HostStatus>* host);

}  // namespace walwitness
