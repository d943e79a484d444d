#pragma once

#include <optional>
#include <string>

#include "journal/journal.h"
#include "registry/feature_level.h"
#include "walwitness/configuration.h"
#include "walwitness/lifetime.h"
#include "walwitness/registry.h"

/// The keys and JSON values in the registry. See docs/registry-format.md.
namespace walwitness {

inline constexpr int kRegistryVersion = 1;
/// Of a StreamRecord. Stored ones can have a lower version, with the same fields.
inline constexpr int kStreamRecordVersion = 3;
/// Replaces kStreamRecordVersion with Configuration::has_parallel_flush. A command of release 0.3.0
/// has no feature level, and would otherwise rewrite the record without that field.
inline constexpr int kStreamRecordVersionOf040 = 4;

/// Every key of the schema starts with this.
inline const std::string kRootKeyPrefix = "/walwitness/";
/// Followed by a stream name; the value is a StreamRecord. Written by controllers and operators.
inline const std::string kStreamKeyPrefix = "/walwitness/streams/";
/// Followed by a node name; the value is a NodeRecord. Written by that node.
inline const std::string kNodeKeyPrefix = "/walwitness/nodes/";
/// Followed by a witness name; the value is a ShutdownRecord. Written by that witness.
inline const std::string kShutdownKeyPrefix = "/walwitness/shutdown/";
/// Followed by a witness name; the value is a DrainRecord. Written by operators.
inline const std::string kDrainKeyPrefix = "/walwitness/drain/";
/// The value is a LeaderRecord, bound to the acting controller's lease.
inline const std::string kLeaderKey = "/walwitness/leader";
/// Followed by a lease ID; the value is a ControllerRecord, bound to that lease.
inline const std::string kControllerKeyPrefix = "/walwitness/controllers/";
/// The value is the name of the leader, which rewrites it to show that etcd accepts writes.
inline const std::string kWriteCheckKey = "/walwitness/write_check";
/// The value is a RollbackRecord, whose reason is empty unless a recovery is unfinished. The key is
/// never deleted, so that a delayed write of its first value cannot succeed after the recovery.
inline const std::string kRecoveryKey = "/walwitness/recovery";
/// The value is a ClusterRecord. Written by controllers and operators.
inline const std::string kClusterKey = "/walwitness/cluster";
/// A RollbackRecord that release 0.1.0 can have left in the registry. A recovery deletes it.
inline const std::string kRollbackKey = "/walwitness/rollback";

struct PendingConfiguration {
  std::string primary;
  std::string witness;
  std::string cause;
  /// Random. Tells an attempt whether a claim with an unknown outcome was its own.
  uint64_t attempt_id = 0;
  /// The lowest find_verified_lsn of this claim and the earlier ones on the active term.
  std::optional<Lsn> verified_lsn;
  WALWITNESS_FIELDS(primary, witness, cause, attempt_id, verified_lsn)
};

/// A term or an edit of a stream, for `walwitness history`. No decision depends on it.
struct StreamEvent {
  /// Since 1970, on the actor's clock.
  Duration time{};
  /// Of the configuration that resulted.
  Term term;
  uint64_t revision = 0;
  std::string cause;
  /// The identity of the controller or operator.
  std::string actor;
  /// The flag that waived a safety check, or empty.
  std::string override_flag;
  /// For people: what changed.
  std::string change;
  /// How long commits paused, if that is known.
  std::optional<Duration> pause;
  WALWITNESS_FIELDS(time, term, revision, cause, actor, override_flag, change, pause)
  bool operator==(const StreamEvent&) const = default;
};

struct StreamRecord {
  /// Has term 0 until the first activation.
  Configuration active;
  /// The highest term ever claimed for this name, which is the term of `pending`. A change of
  /// witnesses consumes one too, without starting it.
  Term claimed_term;
  std::optional<PendingConfiguration> pending;
  /// A tombstone: nodes discard the stream and refuse terms up to claimed_term.
  bool is_deleted = false;
  /// Registry revision at which the stream was created, or 0 until its first claim. Orders
  /// concurrent creations, so that each can tell where the earlier ones will be placed.
  uint64_t creation_revision = 0;
  /// The witness is outside the primary's zone only because no host there was usable.
  bool is_placement_temporary = false;
  /// For people: the cause of the active term, and the duration of each step before its activation.
  std::string activation_summary;
  /// Earlier claims on `active` that a rolled-back registry may once have activated.
  std::vector<PendingConfiguration> superseded_claims;
  /// Random, if a change of witnesses has consumed claimed_term. Otherwise 0.
  uint64_t claim_id = 0;
  /// The PendingConfiguration::cause of the active term. Empty if release 0.3.0 wrote the record.
  std::string activation_cause;
  /// The last few events, oldest first, each written together with its change.
  std::vector<StreamEvent> recent_events;
  WALWITNESS_FIELDS(active, claimed_term, pending, is_deleted, creation_revision,
                    is_placement_temporary, activation_summary, superseded_claims, claim_id,
                    activation_cause, recent_events)
};

enum class NodeKind : uint8_t { kWitness, kDatabase };

/// Every database node writes its own record, and every controller parses it.
inline constexpr size_t kMaxNodeRecordBytes = 4 * kKiB;

/// In bytes of log per second.
inline constexpr uint64_t kDefaultMaxWriteRate = 2 * kGiB;

/// Asks the leading controller for one attempt to make the node the primary. It applies only to a
/// stream whose cluster manager has elected the node, and only while `term` is active.
struct PromotionRequest {
  Term term;
  /// Differs from that of the node's previous request.
  uint64_t id = 0;
  WALWITNESS_FIELDS(term, id)
};

/// A replica's agent has found no log of the stream above end_lsn in the node's files.
struct LogReport {
  Term term;
  Lsn end_lsn;
  /// What each listed witness reported before the files were read. One that has restarted forwards
  /// no log of `term` again, and one that has not still has all that it forwarded.
  std::vector<uint64_t> witness_incarnations;
  WALWITNESS_FIELDS(term, end_lsn, witness_incarnations)
  bool operator==(const LogReport&) const = default;
};

struct NodeRecord {
  std::string name;
  NodeKind kind = NodeKind::kWitness;
  std::string zone;
  std::string address;
  /// Where a database's clients, or a witness's PostgreSQL standbys, connect.
  std::string client_address;
  /// For a database node.
  std::string stream;
  /// For a witness: how many streams controllers may place on it.
  uint64_t max_stream_count = 0;
  /// What a PostgreSQL node's agent is repairing or waiting for. Empty if nothing.
  std::string agent_progress;
  uint64_t feature_level = 0;
  /// For a witness: above this many bytes of log per second, controllers move streams off it.
  uint64_t max_write_rate = kDefaultMaxWriteRate;
  std::optional<PromotionRequest> promotion_request;
  std::optional<LogReport> log_report;
  /// A rack or availability zone within `zone`, or empty.
  std::string failure_domain;
  WALWITNESS_FIELDS(name, kind, zone, address, client_address, stream, max_stream_count,
                    agent_progress, feature_level, max_write_rate, promotion_request, log_report,
                    failure_domain)
};

struct ShutdownRecord {
  /// One per device.
  std::vector<Watermark> watermarks;
  /// If not empty, only a recovery changes stream records.
  std::string rollback_reason;
  /// The directory of each watermark. Empty if release 0.2.0 or earlier wrote the record.
  std::vector<std::string> data_directories;
  WALWITNESS_FIELDS(watermarks, rollback_reason, data_directories)
};

/// Controllers place no stream on a host while its key exists.
struct DrainRecord {
  std::string host;
  WALWITNESS_FIELDS(host)
};

struct LeaderRecord {
  std::string controller;
  /// Tells a controller whether a write with an unknown outcome was its own.
  uint64_t lease_id = 0;
  /// Log hosts of release 0.3.0 expect no ReportReadiness if this is false or missing.
  bool checks_readiness = true;
  uint64_t feature_level = 0;
  /// The controller's --failure-timeout, which commands apply too. 0 from release 0.3.0.
  Duration failure_timeout{};
  WALWITNESS_FIELDS(controller, lease_id, checks_readiness, feature_level, failure_timeout)
};

/// A running controller, whether or not it leads.
struct ControllerRecord {
  std::string controller;
  /// The names and IP addresses of the machines without which it cannot act.
  std::vector<std::string> machine_names;
  /// Release 0.3.0, the first with this record, omits it.
  uint64_t feature_level = kFeatureLevelOf030;
  /// As Member::failure_domain.
  std::string failure_domain;
  WALWITNESS_FIELDS(controller, machine_names, feature_level, failure_domain)
};

/// Each field is 0 or empty until it is assigned.
struct ClusterRecord {
  /// Random. Log hosts store it, and refuse a registry that has another one.
  uint64_t cluster_id = 0;
  /// Registry::get_store_id of the store that holds this data. In another store it is restored
  /// data.
  uint64_t store_id = 0;
  /// Processes of the store that are known to serve data without a rollback, oldest first. See
  /// Registry::list_process_ids.
  std::vector<uint64_t> process_ids;
  /// Sorted. Each may have had a later term before the store restarted, which no node that has
  /// answered since then knows.
  std::vector<std::string> unconfirmed_streams;
  WALWITNESS_FIELDS(cluster_id, store_id, process_ids, unconfirmed_streams)
  bool operator==(const ClusterRecord&) const = default;
};

struct RollbackRecord {
  std::string reason;
  WALWITNESS_FIELDS(reason)
};

inline constexpr std::string_view kRegistryFullMessage =
    "etcd has reached its quota (alarm NOSPACE), so no stream can be reconfigured; compact and "
    "defragment it, and disarm the alarm";

/// Returns the message for operators, with the remedy.
std::string describe_rollback(const std::string& reason);

/// Both are defined for the record types above. Decoding checks the version, and validates the
/// configuration of a StreamRecord.
template <typename Record>
std::string encode_record(const Record& record);
template <typename Record>
Result<Record> decode_record(std::string_view value);

}  // namespace walwitness
