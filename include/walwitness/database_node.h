#pragma once

#include <memory>
#include <optional>
#include <string>

#include "walwitness/log_writer.h"
#include "walwitness/registry.h"

namespace walwitness {

/// A consistent image of the database, read in chunks while records continue to be applied.
class Snapshot {
 public:
  virtual ~Snapshot() = default;
  /// Returns the next chunk, or nullopt at the end. Should return about 256 KiB in bounded time; a
  /// chunk may be empty, and at most kMaxRecordBytes + 1 MiB.
  virtual std::optional<std::string> read_chunk() = 0;
};

enum class NodeRole : uint8_t {
  kLoading,  ///< Catching up or resyncing. Serve nothing.
  kReplica,  ///< Serve reads that may be stale.
  kPrimary,  ///< Accept writes, and confirm the term before each read.
  kSealed,   ///< Is the old or the new primary of a reconfiguration. Hold requests until it ends.
};

/// What a database implements. Every method runs on the node's loop.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  /// Applies a committed record, on primaries and replicas alike. Must be deterministic. `end_lsn`
  /// is what `append` returned.
  virtual void apply_record(Lsn end_lsn, std::string_view payload) = 0;
  /// The records that this node appended and that end above `end_lsn` will never commit. The others
  /// are still applied, and later records can reuse the abandoned positions.
  virtual void abandon_records(Lsn end_lsn) = 0;
  virtual void handle_role_change(NodeRole role) = 0;
  /// DatabaseNode::is_full or is_awaiting_replica may have become false. So may both at a change of
  /// the role.
  virtual void handle_space_available() = 0;
  /// The node cannot continue, for example after a disk error. The process should exit.
  virtual void handle_failure(const Error& error) = 0;

  /// Returns an image of the state after the last applied record. Several may exist at once.
  virtual std::unique_ptr<Snapshot> create_snapshot() = 0;
  /// Empties the database, and forgets appended records, whose outcome is unknown. No Snapshot
  /// exists. The chunks of one snapshot may follow, in order.
  virtual void clear_state() = 0;
  virtual Status restore_chunk(std::string_view chunk) = 0;
};

struct DatabaseNodeOptions {
  std::string name;
  std::string stream;
  std::string zone = "default";
  std::string data_directory;
  /// Listener for controllers, witnesses and other database nodes.
  std::string listen_address = "127.0.0.1:0";
  /// The address that is published in the registry. Empty selects the listener's address.
  std::string advertise_address;
  /// Published for information: where the database's own clients connect.
  std::string client_address;
  /// Disk space of the local log. 0 derives it from the available space.
  uint64_t log_capacity_bytes = 0;
  /// Log space that is kept written in advance. A new log's files have at most a quarter of this.
  uint64_t log_spare_bytes = 16 * kMiB;
  /// A checkpoint starts when the log since the last one exceeds both this size and its own size,
  /// or a quarter of the local log's space.
  uint64_t checkpoint_interval_bytes = 256 * kMiB;
  /// Size of one write to a checkpoint, and of one message of a snapshot. At most 1 MiB.
  uint64_t snapshot_part_bytes = 256 * kKiB;
  /// A primary whose own storage has blocked its commits for this long reports a PrimaryStall.
  Duration stall_timeout = std::chrono::seconds(5);
  /// A primary counts as alive while its loop's thread computes, as for one large transaction, for
  /// up to this long without returning to the loop.
  Duration busy_timeout = std::chrono::minutes(2);
  LogWriterOptions writer;
  /// How long the database's clients wait for a write. It bounds the backlog of an overload.
  Duration commit_timeout = std::chrono::seconds(5);
  /// The rack or availability zone within `zone`, whose machines can fail together. May be empty.
  std::string failure_domain;
};

struct DatabaseNodeStatus {
  NodeRole role = NodeRole::kLoading;
  Term term;
  Lsn flush_lsn;
  Lsn applied_lsn;
};

/// Everything a database needs to use a witness: the local write-ahead log, checkpoints, crash
/// recovery, the primary and replica roles, reconfiguration and resync. Used only on its loop's
/// thread. The StateMachine is never invoked from inside a method.
class DatabaseNode {
 public:
  virtual ~DatabaseNode() = default;

  /// Appends one record and returns its position, as in LogWriter; apply_record reports the commit.
  /// Fails with kNotPrimary unless the role is kPrimary, and with kOverloaded while more writes
  /// keep arriving than can commit within commit_timeout. `wait_duration` is how long the write has
  /// waited.
  virtual Result<Lsn> append(std::string_view payload, Duration wait_duration = {}) = 0;
  /// Returns true if writes should wait for handle_space_available. In an overload it returns
  /// false, and `append` refuses them.
  virtual bool is_full() const = 0;
  /// Returns true while a primary must withhold the replies to applied records. A new term commits
  /// the records that were waiting, even if no replica is active.
  virtual bool is_awaiting_replica() = 0;
  /// Succeeds if this node was the primary at some time after the call, and has applied what was
  /// committed then, so that a read of the applied state is linearizable. Fails with kNotPrimary
  /// once the role is not kPrimary.
  virtual void confirm_term(Callback<void> on_done) = 0;
  virtual DatabaseNodeStatus get_status() const = 0;
};

/// Locks and recovers the data directory, which blocks and restores the last checkpoint into
/// `state_machine`, and registers the node. The role starts as kLoading.
Result<std::unique_ptr<DatabaseNode>> open_database_node(EventLoop& loop, Registry& registry,
                                                         StateMachine& state_machine,
                                                         const DatabaseNodeOptions& options);

}  // namespace walwitness
