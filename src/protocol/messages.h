#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/archive_state.h"
#include "protocol/offload_state.h"
#include "walwitness/configuration.h"

/// Messages of the native protocol. A request names its Response; a failed request is answered by
/// an Error. See docs/wire-format.md.
namespace walwitness {

/// The numeric values are part of the wire format.
enum class MessageType : uint8_t {
  kError = 1,
  kResponse = 2,
  kOpenWriter = 10,
  kAppend = 11,
  kAcknowledge = 12,
  kOpenReader = 13,
  kLogData = 14,
  kReaderProgress = 15,
  kSlotReport = 16,
  kBeginResync = 17,
  kReadLog = 18,
  kUpdateArchive = 19,
  kGetSlotTable = 20,
  kDiscardOrphanedLog = 21,
  kGetHostStatus = 30,
  kGetDatabaseStatus = 31,
  kSeal = 32,
  kSynchronize = 33,
  kApplyConfiguration = 34,
  kRequestResync = 35,
  kGetConfiguration = 36,
  kPrepareRemoval = 37,
  kCheckReadiness = 38,
  kReportReadiness = 39,
  kOpenSnapshot = 40,
  kReadSnapshot = 41,
  kFenceWitnesses = 42,
  kCheckMark = 45,
  kListMarks = 46,
  kVerifyRecord = 47,
  kGetProcessIdentity = 50,
  kReportBusy = 51,
};

/// Each side of a writer session sends at least this often. Failure detection depends on it.
inline constexpr Duration kKeepaliveInterval = std::chrono::milliseconds(100);
/// The same for a reader session, where only kSessionTimeout depends on it.
inline constexpr Duration kReaderKeepaliveInterval = std::chrono::seconds(1);
/// A session that is silent for this long is closed, and its client connects again.
inline constexpr Duration kSessionTimeout = std::chrono::seconds(3);

struct EmptyResponse {
  bool is_done = true;
  WALWITNESS_FIELDS(is_done)
};

// Writer session: OpenWriter, then Append from the primary and Acknowledge and SlotReport from the
// witness. An Error without a request_id ends a session.

/// The witness's durable position and flow control.
struct Acknowledge {
  static constexpr MessageType kType = MessageType::kAcknowledge;
  /// Highest record boundary that is verified and durable on the witness, and may commit.
  Lsn flush_lsn;
  /// The writer may send bytes up to here. Never falls within a session.
  Lsn limit_lsn;
  /// Highest Append::confirm_sequence that arrived while the term was current.
  uint64_t confirm_sequence = 0;
  /// Where the last usable replica reaches its cap. The primary should begin no record from here,
  /// because a new term would commit it. Can fall, and is 0 while a required replica is not active.
  Lsn cap_lsn = kMaxLsn;
  /// On the witness's monotonic clock.
  Duration send_time{};
  WALWITNESS_FIELDS(flush_lsn, limit_lsn, confirm_sequence, cap_lsn, send_time)
};

struct OpenWriterResponse {
  /// End of the witness's log, a record boundary. The first Append starts here.
  Lsn write_lsn;
  Acknowledge progress;
  WALWITNESS_FIELDS(write_lsn, progress)
};

/// Replaces any earlier writer session of the stream.
struct OpenWriter {
  static constexpr MessageType kType = MessageType::kOpenWriter;
  using Response = OpenWriterResponse;
  std::string stream;
  SystemId system_id;
  Term term;
  std::string primary;
  Incarnation incarnation;
  /// Of the membership to which the writer connects.
  uint64_t added_revision = 0;
  /// The oldest log that the writer can send: a committed record boundary. A witness whose log ends
  /// below it continues there, and backfills the gap.
  Lsn start_lsn;
  WALWITNESS_FIELDS(stream, system_id, term, primary, incarnation, added_revision, start_lsn)
};

/// The frame's payload is the log from begin_lsn, cut anywhere. It is empty in a keepalive.
struct Append {
  static constexpr MessageType kType = MessageType::kAppend;
  Term term;
  Lsn begin_lsn;
  Lsn commit_lsn;
  uint64_t confirm_sequence = 0;
  PrimaryStall stall = PrimaryStall::kNone;
  /// The session's last Acknowledge::send_time plus the time since its arrival, or 0. At the
  /// arrival of this message, the witness's clock is one round trip ahead of it.
  Duration echo_time{};
  WALWITNESS_FIELDS(term, begin_lsn, commit_lsn, confirm_sequence, stall, echo_time)
};

/// Counts as a message of the writer session. A primary sends it on another connection, while its
/// loop is too busy to send keepalives. It can then have missed a later term that keeps it.
struct ReportBusy {
  static constexpr MessageType kType = MessageType::kReportBusy;
  using Response = EmptyResponse;
  std::string stream;
  SystemId system_id;
  Term term;
  std::string primary;
  Incarnation incarnation;
  WALWITNESS_FIELDS(stream, system_id, term, primary, incarnation)
};

struct SlotReport {
  static constexpr MessageType kType = MessageType::kSlotReport;
  std::vector<Slot> slots;
  WALWITNESS_FIELDS(slots)
};

// Reader session: OpenReader, then LogData and SlotReport from the witness and ReaderProgress from
// the replica.

struct OpenReaderResponse {
  /// The witness's durable record boundary: the read floor of a restarted replica.
  Lsn flush_lsn;
  Lsn commit_lsn;
  WALWITNESS_FIELDS(flush_lsn, commit_lsn)
};

/// Replaces any earlier session of the replica, and makes a resyncing slot active. Fails with
/// kResyncRequired if the slot is broken.
struct OpenReader {
  static constexpr MessageType kType = MessageType::kOpenReader;
  using Response = OpenReaderResponse;
  std::string stream;
  SystemId system_id;
  Term term;
  std::string replica;
  /// End of the replica's durable log, a record boundary. Forwarding starts here.
  LogPosition position;
  /// Unless it is 0, the process at the replica's configured address must report this incarnation.
  Incarnation incarnation;
  WALWITNESS_FIELDS(stream, system_id, term, replica, position, incarnation)
};

/// The frame's payload is committed log from begin_lsn, cut anywhere. It may be empty.
struct LogData {
  static constexpr MessageType kType = MessageType::kLogData;
  Lsn begin_lsn;
  Lsn commit_lsn;
  WALWITNESS_FIELDS(begin_lsn, commit_lsn)
};

struct ReaderProgress {
  static constexpr MessageType kType = MessageType::kReaderProgress;
  /// The replica's durable record boundary.
  Lsn flush_lsn;
  Lsn replay_lsn;
  WALWITNESS_FIELDS(flush_lsn, replay_lsn)
};

struct BeginResyncResponse {
  /// The slot durably pins the log from here. The replica needs a snapshot at or above it.
  Lsn pinned_lsn;
  WALWITNESS_FIELDS(pinned_lsn)
};

struct BeginResync {
  static constexpr MessageType kType = MessageType::kBeginResync;
  using Response = BeginResyncResponse;
  std::string stream;
  SystemId system_id;
  Term term;
  std::string replica;
  /// If true, the request fails with kUnavailable for the last usable replica.
  bool requires_substitute = false;
  /// As in OpenReader.
  Incarnation incarnation;
  WALWITNESS_FIELDS(stream, system_id, term, replica, requires_substitute, incarnation)
};

/// The durable state of the owner that a mirror follows.
struct GetSlotTableResponse {
  /// Of the owner's configuration. If that shows it as leaving, no slot changes its state any more.
  uint64_t revision = 0;
  std::vector<Slot> slots;
  std::vector<std::string> connected_replicas;
  std::map<std::string, uint32_t> resync_counts;
  std::vector<std::string> prepared_removals;
  ArchiveState archive;
  std::string adapter_metadata;
  /// No later resync pins older log.
  Lsn commit_lsn;
  OffloadState offload;
  WALWITNESS_FIELDS(revision, slots, connected_replicas, resync_counts, prepared_removals, archive,
                    adapter_metadata, commit_lsn, offload)
};

/// Fails unless the witness is the owner and serves `term`.
struct GetSlotTable {
  static constexpr MessageType kType = MessageType::kGetSlotTable;
  using Response = GetSlotTableResponse;
  std::string stream;
  SystemId system_id;
  Term term;
  WALWITNESS_FIELDS(stream, system_id, term)
};

// Requests that witnesses and database nodes both answer.

struct ProcessIdentity {
  std::string name;
  /// Random for each start.
  uint64_t process_id = 0;
  WALWITNESS_FIELDS(name, process_id)
};

/// Tells a starting node whether its name is in use. Every identity may ask.
struct GetProcessIdentity {
  static constexpr MessageType kType = MessageType::kGetProcessIdentity;
  using Response = ProcessIdentity;
  bool is_unused = false;
  WALWITNESS_FIELDS(is_unused)
};

struct ReadLogResponse {
  std::string data;
  WALWITNESS_FIELDS(data)
};

/// Returns exactly the durable bytes [begin_lsn, end_lsn), committed or not, if the node's history
/// agrees with `history` below end_lsn. Fails with kLogNotRetained, kHistoryDiverged or kCorruption
/// if the node cannot supply them.
struct ReadLog {
  static constexpr MessageType kType = MessageType::kReadLog;
  static constexpr uint64_t kMaxBytes = kMiB;
  using Response = ReadLogResponse;
  std::string stream;
  SystemId system_id;
  History history;
  Lsn begin_lsn;
  Lsn end_lsn;
  WALWITNESS_FIELDS(stream, system_id, history, begin_lsn, end_lsn)
};

struct SealResponse {
  Incarnation incarnation;
  /// False if the node holds no log of this stream, or knows that the end of its log is lost.
  bool is_log_intact = true;
  Lsn start_lsn;
  /// The durable record boundary after truncation against the history.
  Lsn flush_lsn;
  /// A lower bound of the committed log.
  Lsn commit_lsn;
  /// A witness's slots, or the last ones that a primary received.
  std::vector<Slot> slots;
  /// The adapter's opaque state.
  std::string adapter_metadata;
  /// As in the node's status.
  bool is_primary_asynchronous = false;
  ArchiveState archive;
  /// For a restarted primary that writes log without a term: the witnesses that did not answer, so
  /// that its log may have left theirs.
  std::vector<std::string> uncompared_witnesses;
  /// The same for its replicas, which are compared unless every witness is current.
  std::vector<std::string> uncompared_replicas;
  /// The log that a damaged database node holds behind the first damage. It cannot apply that part,
  /// but another node can copy it, up to any further damage. Empty if the two are equal.
  Lsn tail_start_lsn;
  Lsn tail_end_lsn;
  /// The node's recovery has dropped a last write that was either torn, or acknowledged and
  /// damaged.
  bool is_end_uncertain = false;
  /// A witness's offloaded log.
  OffloadState offload;
  WALWITNESS_FIELDS(incarnation, is_log_intact, start_lsn, flush_lsn, commit_lsn, slots,
                    adapter_metadata, is_primary_asynchronous, archive, uncompared_witnesses,
                    uncompared_replicas, tail_start_lsn, tail_end_lsn, is_end_uncertain, offload)
};

/// On receipt the node stops acknowledging and confirming terms below `term`. It truncates against
/// base.history, and answers once that, its log and `term` are durable. Idempotent. Fails with
/// kStaleTerm if the node has promised a higher term or has seen `term` become active.
struct Seal {
  static constexpr MessageType kType = MessageType::kSeal;
  using Response = SealResponse;
  /// The active configuration at the claim.
  Configuration base;
  Term term;
  WALWITNESS_FIELDS(base, term)
};

struct SynchronizeResponse {
  Incarnation incarnation;
  /// True once the log is durable exactly through end_lsn, and the slots are durable.
  bool is_complete = false;
  Lsn flush_lsn;
  WALWITNESS_FIELDS(incarnation, is_complete, flush_lsn)
};

/// Acts as Seal, then makes the node's log match base.history through end_lsn. The node answers
/// when it is complete or after kReplyInterval, and keeps copying; the caller repeats the request
/// while flush_lsn advances. Fails with kLogNotRetained if no source can supply the log.
struct Synchronize {
  static constexpr MessageType kType = MessageType::kSynchronize;
  static constexpr Duration kReplyInterval = std::chrono::milliseconds(250);
  using Response = SynchronizeResponse;
  Configuration base;
  /// The claimed term. base.term instead asks for a copy of committed log before the claim, which
  /// fences nothing, truncates nothing above end_lsn and does not interrupt a serving node.
  Term term;
  /// For a witness: the record boundary from which it needs the log. It keeps older log if it can.
  Lsn start_lsn;
  Lsn end_lsn;
  /// Witnesses, and nodes of base.database, to copy from, in order of preference.
  std::vector<Member> witness_sources;
  std::vector<Member> database_sources;
  /// The replicas of the new configuration.
  std::vector<Slot> slots;
  std::string adapter_metadata;
  /// A lower bound of the committed log. A database node applies that part while it copies, so its
  /// local log need not hold the whole range.
  Lsn commit_lsn;
  ArchiveState archive;
  /// With term == base.term: the witness also keeps slots, adapter_metadata and archive, and serves
  /// once a revision of that term lists it.
  bool is_joining = false;
  /// No node has all the log below start_lsn, so even a witness whose log is current starts there.
  bool should_skip_log = false;
  /// For the next primary of a claimed term: the term's witness, to which it sends ReportBusy.
  std::string next_witness_address;
  /// An override has chosen end_lsn, so a witness keeps the log above it as orphaned log.
  bool is_forced = false;
  /// The offloaded log that a witness takes over with the slots.
  OffloadState offload;
  /// The log above it can be on another branch than the objects of `base`, so a witness takes over
  /// none of those.
  std::optional<Lsn> verified_lsn;
  /// With a claimed term: the witness copies nothing. It extends its log by the records that the
  /// object store has from start_lsn on, at most to end_lsn, and serves them to the next primary.
  bool should_load_offloaded_log = false;
  WALWITNESS_FIELDS(base, term, start_lsn, end_lsn, witness_sources, database_sources, slots,
                    adapter_metadata, commit_lsn, archive, is_joining, should_skip_log,
                    next_witness_address, is_forced, offload, verified_lsn,
                    should_load_offloaded_log)
};

/// Announces a configuration that is or was active, as the registry also does. Older ones are
/// ignored. Answered once the node acts on it: a primary or witness serves, or has refused to.
struct ApplyConfiguration {
  static constexpr MessageType kType = MessageType::kApplyConfiguration;
  using Response = EmptyResponse;
  Configuration configuration;
  WALWITNESS_FIELDS(configuration)
};

struct DiscardOrphanedLogResponse {
  uint64_t byte_count = 0;
  WALWITNESS_FIELDS(byte_count)
};

/// Deletes all log of `stream` that the log host reports in HostStatus::orphans.
struct DiscardOrphanedLog {
  static constexpr MessageType kType = MessageType::kDiscardOrphanedLog;
  using Response = DiscardOrphanedLogResponse;
  std::string stream;
  WALWITNESS_FIELDS(stream)
};

struct FenceWitnessesResponse {
  /// Covers every commit, and every position that a witness may forward, that rests on a witness
  /// which is not counted. A counted witness reaches it even if the primary is idle.
  Lsn barrier_lsn;
  WALWITNESS_FIELDS(barrier_lsn)
};

/// Makes the primary adopt `configuration`, so that only its counted witnesses get log, commit and
/// confirm reads. Fails unless the node serves the term with its configured incarnation, and with
/// kConflict if it has a newer revision, or other witnesses in this one.
struct FenceWitnesses {
  static constexpr MessageType kType = MessageType::kFenceWitnesses;
  using Response = FenceWitnessesResponse;
  Configuration configuration;
  WALWITNESS_FIELDS(configuration)
};

struct GetConfigurationResponse {
  /// The newest one that the node has accepted. A database node forgets it when it restarts.
  std::optional<Configuration> configuration;
  Term promised_term;
  /// Terms up to this one belong to a deleted stream of the same name.
  Term deleted_term;
  /// From a log host: the newest one that the process has seen in the registry, even as no member.
  std::optional<Configuration> observed_configuration;
  WALWITNESS_FIELDS(configuration, promised_term, deleted_term, observed_configuration)
};

/// Asks what the node knows of the stream's registry record, so that a lost one can be rebuilt.
struct GetConfiguration {
  static constexpr MessageType kType = MessageType::kGetConfiguration;
  using Response = GetConfigurationResponse;
  std::string stream;
  WALWITNESS_FIELDS(stream)
};

/// The first phase of removing a replica. Fails with kUnavailable if it is the last usable one.
/// Otherwise the witness durably stops relying on the replica until it applies a configuration that
/// is newer than `base`. The caller may then remove the replica by a compare-and-swap on `base`.
/// Fails with kConflict if the witness has a newer configuration.
struct PrepareRemoval {
  static constexpr MessageType kType = MessageType::kPrepareRemoval;
  using Response = EmptyResponse;
  Configuration base;
  std::string replica;
  WALWITNESS_FIELDS(base, replica)
};

/// Makes a replica discard its state and resync from a snapshot.
struct RequestResync {
  static constexpr MessageType kType = MessageType::kRequestResync;
  using Response = EmptyResponse;
  std::string stream;
  Term term;
  /// If true, the replica first asks the witness, which refuses for the last usable replica.
  bool requires_substitute = false;
  WALWITNESS_FIELDS(stream, term, requires_substitute)
};

}  // namespace walwitness
