#pragma once

#include "journal/mutation_queue.h"

namespace walwitness::journal {

class JournalLog;
class Shard;
struct StagedEntry;

/// The state of a log that outlives its LogStore, and passes between its shard and the journal.
struct SharedLog {
  /// Constant once the log is open.
  LogId id;
  Shard* shard = nullptr;

  /// Used only on the shard's thread.
  struct {
    JournalLog* store = nullptr;
    std::vector<Mutation> mutations;
    uint64_t flush_ticket = 0;
    bool is_listed = false;
  } outbox;

  /// Guarded by the mutex of BatchQueue.
  struct {
    std::deque<Mutation> queue;
    bool is_pending = false;
    /// A flush or a control mutation waits for the mutations up to this ticket.
    uint64_t awaited_ticket = 0;
    Lsn queued_start_lsn;
    /// The state after the last staged entry.
    LogMarks marks;
    uint64_t ticket = 0;
    uint32_t control_count = 0;
    /// The batch of the last staged entry, and what the log has in it.
    uint64_t batch_number = 0;
    uint64_t batch_bytes = 0;
    StagedEntry* last_entry = nullptr;
  } staging;
};

using SharedLogPointer = std::shared_ptr<SharedLog>;

}  // namespace walwitness::journal
