#pragma once

#include "protocol/readiness_messages.h"

/// The status that controllers poll and that the status command prints.
namespace walwitness {

struct SlotStatus {
  Slot slot;
  bool is_connected = false;
  /// Log that the stream can still append before this replica passes a cap.
  uint64_t headroom_bytes = 0;
  /// headroom_bytes at the rate at which the lag grows. nullopt if it does not grow.
  std::optional<Duration> headroom_duration;
  /// What the connected replica has applied, or 0 if it does not report that.
  Lsn replay_lsn;
  /// The first replay_lsn of its connection.
  Lsn resume_lsn;
  /// Log that this witness has sent to the replica in this term, after compression.
  uint64_t sent_bytes = 0;
  /// The replica is connected and far behind, and has not gained on the primary for a while.
  bool is_falling_behind = false;
  WALWITNESS_FIELDS(slot, is_connected, headroom_bytes, headroom_duration, replay_lsn, resume_lsn,
                    sent_bytes, is_falling_behind)
};

enum class WitnessRole : uint8_t {
  kServing,  ///< Acknowledges the configuration's term.
  kSealed,   ///< Has promised a term that is not known to be active.
  kStale,    ///< Is the configured witness, but has another incarnation or an unusable device.
  kRetired,  ///< Is not the configured witness, and only answers ReadLog.
};

/// Over the last few seconds. A value that is not known is 0.
struct StreamLatency {
  /// From the receipt of log until it may be acknowledged.
  Duration commit_p50{};
  Duration commit_p99{};
  /// The shortest round trip to the primary, which each commit takes in addition.
  Duration round_trip{};
  WALWITNESS_FIELDS(commit_p50, commit_p99, round_trip)
};

struct StreamStatus {
  std::string stream;
  WitnessRole role = WitnessRole::kRetired;
  /// Of the newest configuration that the witness has applied.
  Term term;
  uint64_t revision = 0;
  Term promised_term;
  Incarnation incarnation;
  Lsn start_lsn;
  Lsn flush_lsn;
  Lsn commit_lsn;
  bool is_primary_connected = false;
  /// Time since the primary's last message, or since this term was first served.
  Duration primary_silence{};
  std::vector<SlotStatus> slots;
  /// True while a slot needs log that previous witnesses or database nodes must supply.
  bool is_backfilling = false;
  uint64_t effective_cap_bytes = 0;
  uint64_t ingest_bytes_per_second = 0;
  /// Empty unless commits are slowed or waiting.
  std::string throttle_reason;
  /// The witness's own findings. describe_unprotected adds the others.
  std::string unprotected_reason;
  /// effective_cap_bytes is the lower of this and the stream cap.
  uint64_t host_cap_bytes = 0;
  /// True from a PrepareRemoval until the next configuration.
  bool has_prepared_removal = false;
  /// The log may lack acknowledged commits. See protocol/asynchronous_primary.h.
  bool is_primary_asynchronous = false;
  /// The connected primary reports PrimaryStall::kDisk.
  bool is_primary_stalled = false;
  ArchiveState archive;
  /// nullopt for a retired stream, and from a host without a registry.
  std::optional<StreamReadiness> readiness;
  /// On a mirror: the revision of the last GetSlotTableResponse that it has stored.
  uint64_t slot_revision = 0;
  bool is_mirror = false;
  /// How long the primary's log waits for the disk: the oldest unacknowledged record, or the one
  /// that was acknowledged a moment ago.
  Duration acknowledge_delay{};
  /// The connected primary reports PrimaryStall::kReplay.
  bool is_primary_replaying = false;
  /// A read of the stream's device hangs. The witness still acknowledges and can be sealed.
  bool has_hung_reads = false;
  /// Its resolves_problems refers to the problems of the primary's settings.
  PendingRestart primary_restart;
  StreamLatency latency;
  /// The runs that are durable in the witness's metadata.
  OffloadState offload;
  /// The retained log in the object store, before compression.
  uint64_t offloaded_bytes = 0;
  /// The durable StreamMetadata::offload_floor_lsn.
  Lsn needed_lsn;
  /// The last error of the object store for this stream. Empty after a success.
  std::string offload_error;
  /// With Configuration::has_parallel_flush: why the primary sends only flushed log, if it does.
  std::string parallel_flush_problem;
  /// The log that the backfill has yet to fetch.
  uint64_t missing_bytes = 0;
  WALWITNESS_FIELDS(stream, role, term, revision, promised_term, incarnation, start_lsn, flush_lsn,
                    commit_lsn, is_primary_connected, primary_silence, slots, is_backfilling,
                    effective_cap_bytes, ingest_bytes_per_second, throttle_reason,
                    unprotected_reason, host_cap_bytes, has_prepared_removal,
                    is_primary_asynchronous, is_primary_stalled, archive, readiness, slot_revision,
                    is_mirror, acknowledge_delay, is_primary_replaying, has_hung_reads,
                    primary_restart, latency, offload, offloaded_bytes, needed_lsn, offload_error,
                    parallel_flush_problem, missing_bytes)
};

/// A contiguous range of log that an override has dropped from the history, and that `host` keeps.
struct OrphanStatus {
  std::string stream;
  std::string host;
  /// The last term that the host had applied before.
  Term term;
  Lsn start_lsn;
  Lsn end_lsn;
  /// The log is in the host's object store, and `term` is the one that wrote it.
  bool is_offloaded = false;
  WALWITNESS_FIELDS(stream, host, term, start_lsn, end_lsn, is_offloaded)
};

inline uint64_t sum_orphaned_bytes(const std::vector<OrphanStatus>& orphans) {
  uint64_t byte_count = 0;
  for (const OrphanStatus& orphan : orphans) byte_count += orphan.end_lsn - orphan.start_lsn;
  return byte_count;
}

struct HostStatus {
  std::string name;
  uint64_t usable_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t disk_bytes = 0;
  /// Empty unless the host can accept no stream, because its devices failed or are stalled.
  std::string failure;
  std::vector<StreamStatus> streams;
  /// How much higher usable_bytes would be if the file systems had space for the capacity.
  uint64_t missing_bytes = 0;
  /// See NodeRecord::client_address.
  std::string client_address;
  /// Commits leave a device too little time for lagging replicas to gain on their streams.
  bool is_catch_up_starved = false;
  /// The last GetHostStatus::leadership that was not 0, and the time since it arrived.
  uint64_t leadership = 0;
  Duration leader_silence{};
  /// The duration of the last disk test, or of the running one. nullopt without a recent test.
  std::optional<Duration> disk_latency;
  /// The cluster that the host's data directories belong to, or 0.
  uint64_t cluster_id = 0;
  /// A read of one of the host's devices hangs.
  bool has_hung_reads = false;
  /// Also of streams that `streams` omits. Counts in live_bytes.
  std::vector<OrphanStatus> orphans;
  /// The OffloadState::store_id of the host's object store. 0 without one, and until it answers.
  uint64_t object_store_id = 0;
  /// Empty unless the last read of that store's marker failed.
  std::string object_store_error;
  WALWITNESS_FIELDS(name, usable_bytes, live_bytes, disk_bytes, failure, streams, missing_bytes,
                    client_address, is_catch_up_starved, leadership, leader_silence, disk_latency,
                    cluster_id, has_hung_reads, orphans, object_store_id, object_store_error)
};

struct GetHostStatus {
  static constexpr MessageType kType = MessageType::kGetHostStatus;
  using Response = HostStatus;
  /// If not empty, only this stream is reported, and the other fields are ignored.
  std::string stream;
  /// From the leading controller: the revision at which it wrote the leader key.
  uint64_t leadership = 0;
  /// Starts a small durable write, whose duration later responses give.
  bool should_test_disk = false;
  WALWITNESS_FIELDS(stream, leadership, should_test_disk)
};

struct DatabaseStatus {
  std::string name;
  /// 0 if the data directory belongs to no database yet.
  SystemId system_id;
  Incarnation incarnation;
  /// Of the newest configuration that the node has applied.
  Term term;
  uint64_t revision = 0;
  Term promised_term;
  bool is_serving_primary = false;
  /// For a serving primary: time since the last message of any counted witness.
  Duration witness_silence{};
  /// Empty if the node has a consistent state that log alone can bring up to date.
  std::string unusable_reason;
  Lsn start_lsn;
  /// End of the durable log, which can lie on an abandoned branch.
  LogPosition flush_position;
  /// End of the log that the node knows to be committed.
  LogPosition commit_position;
  /// The node is a primary that can acknowledge commits without a witness.
  bool is_primary_asynchronous = false;
  /// Empty unless the node's writes fail or hang, so that it would stall as a primary.
  std::string disk_problem;
  /// End of the log that the node has applied.
  Lsn replay_lsn;
  /// The highest timeline ID that the node knows, if its database numbers its own timelines.
  uint32_t newest_timeline = 0;
  /// The node writes its log to an archive while it is the primary.
  bool has_archive = false;
  /// As a primary, the node can commit through one more witness than it counts now.
  bool supports_mirrors = false;
  /// Why it cannot, if the node knows.
  std::string mirror_problem;
  /// A primary of release 0.3.0 writes no blocks while a replica omits this.
  bool supports_blocks = true;
  /// The serving primary holds requests until it has applied the log of earlier terms, or a
  /// PostgreSQL standby has not yet found the end of its log.
  bool is_replaying = false;
  /// The largest record that the native node's log can store. 0 if the node does not report it.
  uint64_t max_record_bytes = 0;
  /// unusable_reason names only a resync that has discarded nothing yet, so a claim may use the
  /// node.
  bool has_complete_state = false;
  /// For a former primary that is unusable only because of its own log: a position up to which that
  /// is the stream's. Only a promotion that drops the stream's later log can use the node.
  Lsn fork_lsn;
  /// Empty, or the state outside the log that the replica's promotion would lose.
  std::string promotion_loss;
  /// The PostgreSQL node runs as a standby.
  bool is_in_recovery = false;
  /// max_record_bytes on a file system with enough space. 0 if the node does not report it.
  uint64_t capacity_record_bytes = 0;
  /// For a primary that is still in recovery: changes while that computes or accesses files, also
  /// within one record or a promotion. 0 while it waits for anything else, or if that is unknown.
  uint64_t recovery_work_count = 0;
  WALWITNESS_FIELDS(name, system_id, incarnation, term, revision, promised_term, is_serving_primary,
                    witness_silence, unusable_reason, start_lsn, flush_position, commit_position,
                    is_primary_asynchronous, disk_problem, replay_lsn, newest_timeline, has_archive,
                    supports_mirrors, mirror_problem, supports_blocks, is_replaying,
                    max_record_bytes, has_complete_state, fork_lsn, promotion_loss, is_in_recovery,
                    capacity_record_bytes, recovery_work_count)
};

struct GetDatabaseStatus {
  static constexpr MessageType kType = MessageType::kGetDatabaseStatus;
  using Response = DatabaseStatus;
  std::string stream;
  WALWITNESS_FIELDS(stream)
};

}  // namespace walwitness
