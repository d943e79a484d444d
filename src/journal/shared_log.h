#pragma once

#include <atomic>

#include "journal/mutation_queue.h"

namespace walwitness::journal {

class JournalLog;
class Lane;
struct StagedEntry;

/// The durable state of a log after a batch.
struct Acknowledgement {
  uint64_t ticket = 0;
  LogMarks marks;
  Lsn flush_lsn;
};

/// The state of a log that outlives its LogStore.
struct SharedLog {
  /// Constant once the log is open.
  LogId id;
  Lane* lane = nullptr;

  /// Set on the lane's thread, and read by the journal's loop.
  std::atomic<RetentionClass> retention = RetentionClass::kTransient;
  /// Set by the journal's loop. See RetainedLog::take_eviction_lsn.
  std::atomic<Lsn> eviction_lsn;

  /// Used only on the lane's thread.
  JournalLog* store = nullptr;
  struct {
    std::deque<Mutation> queue;
    /// The log bytes in `queue`, or more after a truncation.
    uint64_t queued_bytes = 0;
    bool is_pending = false;
    /// A flush or a control mutation waits for the mutations up to this ticket.
    uint64_t awaited_ticket = 0;
    /// The last mutation that is a reason to write.
    uint64_t urgent_ticket = 0;
    Lsn queued_start_lsn;
    /// The log counts as a bulk load until the bytes up to here are written.
    Lsn bulk_end_lsn;
    /// The state after the last staged entry.
    LogMarks marks;
    Lsn end_lsn;
    uint64_t ticket = 0;
    uint32_t control_count = 0;
    /// The batch of the last staged entry, and what the log has in it.
    uint64_t batch_number = 0;
    uint64_t batch_bytes = 0;
    StagedEntry* last_entry = nullptr;
    /// The same for the group that the batch is for.
    uint64_t group_number = 0;
    uint64_t group_bytes = 0;
    /// The last batch whose acknowledgement the log has received.
    uint64_t acknowledged_sequence = 0;
  } staging;
};

using SharedLogPointer = std::shared_ptr<SharedLog>;

}  // namespace walwitness::journal
