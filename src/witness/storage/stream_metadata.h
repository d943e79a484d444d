#pragma once

#include <optional>
#include <string>
#include <vector>

#include "journal/journal.h"
#include "protocol/archive_state.h"
#include "protocol/offload_state.h"
#include "witness/retention/slot_table.h"

namespace walwitness {

/// A stream owns several logs of its journal: one for its metadata, and one per run of log bytes.
using StreamId = uint32_t;
using RunId = uint32_t;
inline constexpr RunId kMetadataRunId = 0;

constexpr LogId make_log_id(StreamId stream_id, RunId run_id) {
  return LogId{uint64_t{stream_id} << 32 | run_id};
}
constexpr StreamId get_stream_id(LogId log_id) {
  return static_cast<StreamId>(log_id.value >> 32);
}
constexpr RunId get_run_id(LogId log_id) {
  return static_cast<RunId>(log_id.value);
}

/// The result of a completed Synchronize, which takes effect if its term becomes active. If that is
/// active already, it takes effect when a revision lists the witness.
struct SynchronizedTerm {
  Term term;
  Lsn end_lsn;
  std::vector<Slot> slots;
  std::string adapter_metadata;
  ArchiveState archive;
  OffloadState offload;
  WALWITNESS_FIELDS(term, end_lsn, slots, adapter_metadata, archive, offload)
};

/// Bounds the metadata of a stream with many repaired ranges.
inline constexpr size_t kMaxArchiveRunCount = 1024;

/// The runs that hold a stream's log. A journal log that is not listed here is garbage, unless it
/// holds an OrphanRecord or is pinned by one.
struct RunList {
  /// The run that ends the log. Only its record_end_lsn is a record boundary.
  std::optional<RunId> head;
  std::vector<RunId> archives;
  WALWITNESS_FIELDS(head, archives)
};

/// Everything that a witness knows durably about a stream, except the log bytes.
struct StreamMetadata {
  /// Also the version of the runs' metadata. Stored metadata of kMinVersion has the same fields.
  static constexpr uint32_t kMinVersion = 2;
  static constexpr uint32_t kVersion = 3;
  /// Replaces kVersion while release 0.3.0 must refuse the stream. It would delete orphaned log,
  /// and take offloaded log for lost.
  static constexpr uint32_t kVersionOf040 = 4;
  uint32_t version = kVersion;
  /// The newest configuration applied. Every stored byte follows its history.
  Configuration configuration;
  Term promised_term;
  /// Terms up to this one belong to a deleted stream of the same name.
  Term deleted_term;
  /// The newest term in which the stream's creation was attempted. Lower terms are obsolete.
  Term created_term;
  /// True if this witness was synchronized for its membership in `configuration`.
  bool is_synchronized = false;
  std::optional<SynchronizedTerm> pending;
  /// False if the end of the log is known to be missing.
  bool is_log_complete = false;
  /// A lower bound of the committed log. Can exceed the stored log.
  Lsn commit_lsn;
  SlotTable slot_table;
  std::string adapter_metadata;
  RunList runs;
  /// The replicas that the next configuration may omit. Their slots protect nothing.
  std::vector<std::string> prepared_removals;
  /// See StreamStatus::is_primary_asynchronous.
  bool is_primary_asynchronous = false;
  ArchiveState archive;
  /// On a mirror: the slots were copied from a leaving owner, so their states are final.
  bool has_final_slots = false;
  /// The witness that stored the log. Empty if it was saved by release 0.2.0 or earlier.
  std::string witness_name;
  /// See SealResponse::is_end_uncertain. Lasts until the next synchronization.
  bool is_end_uncertain = false;
  OffloadState offload;
  /// The witness needs no object that ends at or below it, and uploads none. It never falls.
  Lsn offload_floor_lsn;

  /// Returns true if a later revision of the current term may list this witness.
  bool is_joining() const { return pending && pending->term == configuration.term; }
  WALWITNESS_FIELDS(version, configuration, promised_term, deleted_term, created_term,
                    is_synchronized, pending, is_log_complete, commit_lsn, slot_table,
                    adapter_metadata, runs, prepared_removals, is_primary_asynchronous, archive,
                    has_final_slots, witness_name, is_end_uncertain, offload, offload_floor_lsn)
};

/// Fails with kUnsupportedVersion or kCorruption.
Result<StreamMetadata> decode_stream_metadata(std::string_view encoded);

/// Fails if `metadata` has log that was stored by another witness than `witness_name`. Under that
/// name the log would count as retired, and be deleted.
Status check_witness_name(const StreamMetadata& metadata, std::string_view witness_name);

/// Orders the copies of one stream on one host. The copy with the highest rank is used.
struct CopyRank {
  CopyRank(const StreamMetadata& metadata, Lsn log_end_lsn);
  auto operator<=>(const CopyRank&) const = default;

  bool has_log;
  Term term;
  /// The higher of `term` and the claimed term for which the copy is synchronized.
  Term synchronized_term;
  /// Within a term, every copy is a prefix of the primary's log. The revision says less, because a
  /// witness also applies the revisions that it has no log for.
  Lsn end_lsn;
  bool is_log_complete;
  uint64_t revision;
  Term promised_term;
};

/// Returns the metadata of a run that holds the log of `history` from `start_lsn`.
std::string encode_run_metadata(const History& history, Lsn start_lsn);

/// Returns the first LSN at which a run that starts at `start_lsn` cannot hold the log of
/// `history`, or kMaxLsn if there is none. Missing or malformed `run_metadata` agrees with nothing.
Lsn find_run_divergence(std::string_view run_metadata, Lsn start_lsn, const History& history);

/// Describes the contiguous log in [start_lsn, end_lsn), which an override has dropped from
/// fork_lsn on. It starts lower if an export needs the log before the fork, and higher if this host
/// did not have all of it.
struct OrphanRecord {
  Lsn fork_lsn;
  Lsn start_lsn;
  Lsn end_lsn;
  std::vector<RunId> run_ids;
  /// The stream's metadata before the log was dropped, without its runs, slots and pending term.
  StreamMetadata metadata;

  Lsn get_dropped_lsn() const { return std::max(fork_lsn, start_lsn); }
  WALWITNESS_FIELDS(fork_lsn, start_lsn, end_lsn, run_ids, metadata)
};

std::string encode_orphan_record(const OrphanRecord& record);
/// Returns nullopt for the metadata of a run that holds log bytes, and if it is malformed.
std::optional<OrphanRecord> decode_orphan_record(std::string_view run_metadata);

/// Keeps a stream's metadata in a journal log of its own, so that saving it never waits behind
/// appends on a full device.
class MetadataStore {
 public:
  /// `on_saved` runs after every successful save, before that save's callback.
  MetadataStore(std::unique_ptr<LogStore> log, StreamMetadata metadata, Task on_saved,
                std::function<void(Error)> on_failed);

  /// Changes are volatile until the next save.
  StreamMetadata& get_metadata() { return metadata_; }
  const StreamMetadata& get_metadata() const { return metadata_; }
  const std::vector<Slot>& get_durable_slots() const { return durable_slots_; }
  Lsn get_durable_commit_lsn() const { return durable_commit_lsn_; }
  std::optional<RunId> get_durable_head() const { return durable_head_; }
  const OffloadState& get_durable_offload() const { return durable_offload_; }
  Lsn get_durable_floor_lsn() const { return durable_floor_lsn_; }
  bool is_saving() const { return pending_save_count_ > 0; }

  /// `on_durable` is optional.
  void save(Callback<void> on_durable = {});
  /// Saves wait until each hold is released, because the metadata names a run that is not durable.
  void hold_saves() { ++hold_count_; }
  void release_saves();
  /// Decides the version of the following saves.
  void set_has_orphans(bool has_orphans) { has_orphans_ = has_orphans; }

 private:
  void write_metadata(Callback<void> on_durable);

  std::unique_ptr<LogStore> log_;
  StreamMetadata metadata_;
  Task on_saved_;
  std::vector<Slot> durable_slots_;
  Lsn durable_commit_lsn_;
  std::optional<RunId> durable_head_;
  OffloadState durable_offload_;
  Lsn durable_floor_lsn_;
  size_t pending_save_count_ = 0;
  size_t hold_count_ = 0;
  bool has_orphans_ = false;
  std::vector<Callback<void>> held_saves_;
};

}  // namespace walwitness
