#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/status_messages.h"
#include "replication/log_source.h"
#include "replication/record_scanner.h"
#include "witness/stream/stream_options.h"

/// The interface between a database's replication protocol and the witness's streams. The witness
/// does fencing, storage, slots, retention and backfill; an adapter owns connections and formats.
/// Adapter and AdapterHost are used on the control loop, and all else on the stream's shard loop.
namespace walwitness {

// Implemented by the witness.

struct WriterProgress {
  /// The record boundary that may be acknowledged to the primary. Never falls.
  Lsn flush_lsn;
  /// The adapter must stop appending once it has reached this position. Never falls.
  Lsn limit_lsn;
  bool operator==(const WriterProgress&) const = default;
};

/// A stream's only source of new log. Destruction discards what is not a complete, durable record.
/// Handlers are never invoked from inside a method, and may destroy the writer.
class StreamWriter {
 public:
  struct Handlers {
    std::function<void(const WriterProgress& progress)> on_progress;
    /// The writer was fenced or replaced. Nothing more may be acknowledged or confirmed, and the
    /// only valid operation is destruction.
    std::function<void(Error error)> on_closed;
  };

  virtual ~StreamWriter() = default;

  /// Returns the position of the next append. Initially the stream's durable record boundary.
  virtual Lsn get_write_lsn() const = 0;
  virtual WriterProgress get_progress() const = 0;
  /// See Acknowledge::cap_lsn.
  virtual Lsn get_cap_lsn() const = 0;
  /// Verifies and stores `data`, which may be cut anywhere. Empty data only shows that the primary
  /// is alive. Fails with kLogGap, kLogOverwrite or the scanner's error; destroy the writer then.
  virtual Status append(Lsn begin_lsn, Bytes data) = 0;
  /// Raises the stream's commit_lsn. Fails if `commit_lsn` is not durable here.
  virtual Status advance_commit_lsn(Lsn commit_lsn) = 0;
  /// Stores the primary's report for the stream's status.
  virtual void set_stall(PrimaryStall stall) = 0;
  /// Stores a sample for the stream's status. Call it about once per kKeepaliveInterval.
  virtual void record_round_trip(Duration round_trip) = 0;
};

/// A cursor over a stream's committed log. Handlers are never invoked from inside a method, and may
/// destroy this reader but no other.
class StreamReader {
 public:
  struct Handlers {
    /// take_log may now return more bytes.
    std::function<void()> on_readable;
    /// kResyncRequired, kStaleTerm when the term ends, or another cause. The only valid operation
    /// is destruction.
    std::function<void(Error error)> on_closed;
  };

  virtual ~StreamReader() = default;

  /// Must be called before control returns to the loop.
  virtual void set_handlers(Handlers handlers) = 0;
  /// Returns the position of the first byte that take_log has not returned.
  virtual Lsn get_next_lsn() const = 0;
  /// Appends up to `max_bytes` of the next committed bytes, cut anywhere, to `parts`. Returns their
  /// size. After a result of 0, wait for on_readable.
  virtual size_t take_log(size_t max_bytes, std::vector<Bytes>& parts) = 0;
  /// Advances the slot to the replica's durable position, at most to commit_lsn and next_lsn.
  virtual void report_flush_lsn(Lsn flush_lsn) = 0;
  /// Stores what the replica has applied, for the stream's status.
  virtual void report_replay_lsn(Lsn /*replay_lsn*/) {}
  /// Adds to SlotStatus::sent_bytes.
  virtual void report_sent_bytes(uint64_t /*byte_count*/) {}
};

struct ReaderRequest {
  /// Empty for a reader without a slot, which pins no log and fails with kLogNotRetained when the
  /// log at its position is not stored.
  std::string replica;
  Lsn start_lsn;
  /// If true, the replica's durable log ends at start_lsn: the slot moves there, and breaks if the
  /// log from there is gone. If false, the slot stays, and missing log gives kLogNotRetained.
  bool is_replica_position = true;
};

enum class SessionKind : uint8_t { kWriter, kReader };

/// A stream, as its adapter sees it.
class AdapterStream {
 public:
  virtual ~AdapterStream() = default;

  virtual EventLoop& get_loop() = 0;
  /// Returns the loop that sends to this stream's replicas, or nullptr if get_loop does.
  virtual EventLoop* find_forwarder_loop() = 0;
  virtual const StreamOptions& get_options() const = 0;
  virtual const std::string& get_host_name() const = 0;
  /// Has term 0 until the first activation.
  virtual const Configuration& get_configuration() const = 0;
  virtual WitnessRole get_role() const = 0;
  /// Returns true from a Synchronize::should_load_offloaded_log until the witness's own copy.
  virtual bool has_loaded_offloaded_log() const { return false; }
  /// Returns the lowest position from which the log is stored without a gap.
  virtual Lsn get_start_lsn() const = 0;
  /// Returns the durable record boundary.
  virtual Lsn get_flush_lsn() const = 0;
  virtual Lsn get_commit_lsn() const = 0;
  /// Returns the slots as last saved.
  virtual const std::vector<Slot>& get_durable_slots() const = 0;

  /// Seal and Synchronize carry this value to the next witness.
  virtual const std::string& get_adapter_metadata() const = 0;
  /// Fails unless the role is kServing, or above kMaxAdapterMetadataBytes. Wait for `on_durable`
  /// before appending log that depends on the value.
  virtual void put_adapter_metadata(std::string metadata, Callback<void> on_durable) = 0;
  static constexpr size_t kMaxAdapterMetadataBytes = 48 * kKiB;

  /// See protocol/asynchronous_primary.h. A new revision of the configuration can set the flag too,
  /// so clear it only on evidence that is newer than that revision. A change is saved at once.
  virtual bool is_primary_asynchronous() const = 0;
  virtual void set_primary_asynchronous(bool is_asynchronous) = 0;

  /// Succeeds if a peer of that database and term may open such a session now. Fails with
  /// kUnavailable if the term is not applied here yet, and, unless it is sealed, on a leaving
  /// witness and for a reader on a mirror.
  virtual Status check_session(SessionKind kind, SystemId system_id, Term term) const = 0;
  /// Closes any earlier writer, from inside this call. Fails unless the role is kServing.
  virtual Result<std::unique_ptr<StreamWriter>> open_writer(StreamWriter::Handlers handlers) = 0;
  /// If the log ends below `start_lsn`, a committed record boundary, closes any writer and
  /// continues the log there. The gap is backfilled. Fails unless the stream has mirrors.
  virtual Status skip_log(Lsn start_lsn) = 0;
  /// Replaces the replica's earlier reader and makes a resyncing slot active. Completes once the
  /// slot's state is durable. A sealed witness accepts readers; a stale or retired one does not.
  virtual void open_reader(ReaderRequest request,
                           Callback<std::unique_ptr<StreamReader>> on_done) = 0;
  /// Reads durable log, committed or not, as LogStore::read does. It is not paced, so it is only
  /// for reads that commits wait for.
  virtual void read_log(Lsn begin_lsn, size_t max_bytes, Callback<Bytes> on_done) = 0;
};

// Implemented by an adapter.

/// An accepted connection on its way from the control loop to a stream's shard.
class IncomingSession {
 public:
  virtual ~IncomingSession() = default;
  /// See Connection::move_to.
  virtual void move_to(EventLoop& target, Task on_moved) = 0;
  /// Tells the peer why the session is about to be destroyed. Called on either loop.
  virtual void send_refusal(const Error& error) = 0;
};

/// An adapter's state for one stream. Owns its sessions, with their StreamWriter and StreamReaders.
class StreamAdapter {
 public:
  virtual ~StreamAdapter() = default;

  /// `begin_lsn` is a record boundary. Returns nullptr if the adapter lacks the metadata for it.
  virtual std::unique_ptr<RecordScanner> create_scanner(Lsn begin_lsn) = 0;
  /// Returns a source that copies log from a database node. During Synchronize, `adapter_metadata`
  /// is the request's value, which the stream adopts only at activation.
  virtual std::unique_ptr<LogSource> create_source(const Member& node,
                                                   const std::string& adapter_metadata) = 0;
  /// Takes a session that this adapter passed to AdapterHost::transfer_session.
  virtual void accept_session(std::unique_ptr<IncomingSession> session) = 0;

  /// The role or the configuration may have changed. An adapter that dials its primary does so
  /// while the role is kServing. Also called once after recovery.
  virtual void handle_state_change() = 0;
  /// The result of get_durable_slots changed.
  virtual void handle_slots_change() {}
  /// Called every kKeepaliveInterval, so that sessions need no timers of their own.
  virtual void handle_tick(TimePoint now) = 0;

  /// Returns the position from which log is kept and backfilled for a slot at `slot_lsn`. Must be
  /// monotonic, and at most `slot_lsn`.
  virtual Lsn get_retained_lsn(Lsn slot_lsn) const { return slot_lsn; }
  /// Returns the most log that get_retained_lsn keeps below a slot, given `adapter_metadata`.
  virtual uint64_t get_release_unit_bytes(const std::string& /*adapter_metadata*/) const {
    return 0;
  }
  /// Returns true if every next term without an override has all log that is durable here. A seal
  /// then raises commit_lsn to the durable record boundary, and find_committed_lsn does before.
  virtual bool is_durable_log_committed() const { return false; }
  /// Returns a record boundary up to `end_lsn`, the durable one, that the primary has flushed too.
  virtual Lsn find_committed_lsn(Lsn end_lsn) const { return end_lsn; }
  /// See StreamStatus::parallel_flush_problem.
  virtual std::string get_parallel_flush_problem() const { return {}; }
  /// Returns how far a replica has streamed past its slot while it cannot prove that. The slot
  /// keeps that log, but it does not count against the stream cap.
  virtual uint64_t get_unverified_bytes() const { return 0; }
  /// See StreamStatus::unprotected_reason.
  virtual std::string get_unprotected_reason() const { return {}; }
  virtual PendingRestart get_primary_restart() const { return {}; }
};

/// Implemented by the witness.
class AdapterHost {
 public:
  virtual ~AdapterHost() = default;
  virtual EventLoop& get_control_loop() = 0;
  /// Moves `session` to the shard of `stream` and passes it to the StreamAdapter. Refuses it if
  /// there is no such stream of kind `database`.
  virtual void transfer_session(const std::string& stream, DatabaseKind database,
                                std::unique_ptr<IncomingSession> session) = 0;
};

class Adapter {
 public:
  virtual ~Adapter() = default;

  virtual DatabaseKind get_database_kind() const = 0;
  /// Starts the adapter's listener. Returns the address to publish as NodeRecord::client_address,
  /// which may be empty.
  virtual Result<std::string> start_listening(AdapterHost& host) = 0;
  /// Destroys everything that uses the host or its control loop. May be called more than once.
  virtual void stop_listening() = 0;
  /// Tries to log in to `node` as if it were the primary, if this adapter dials its primaries.
  /// Destroying the result cancels the check.
  virtual std::shared_ptr<void> check_primary_login(EventLoop&, const Configuration&,
                                                    const Member& /*node*/,
                                                    const Callback<void>& on_done) const {
    on_done({});
    return nullptr;
  }
  /// Changes with the credentials of its logins and its clients. See NodeReadiness::fingerprint.
  virtual uint64_t get_login_fingerprint() const { return 0; }
  /// Called on any shard's thread. `stream` outlives the result.
  virtual std::unique_ptr<StreamAdapter> create_stream_adapter(AdapterStream& stream) const = 0;
};

}  // namespace walwitness
