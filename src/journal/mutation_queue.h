#pragma once

#include <deque>

#include "journal/format.h"

namespace walwitness::journal {

/// One call of a LogStore method that is not yet completely in a batch.
struct Mutation {
  EntryType type = EntryType::kAppend;
  /// The LSN or metadata offset of the first byte of `data`, or the new end of the log.
  Lsn lsn;
  Bytes data;
  /// The log's marks after this mutation.
  LogMarks marks;
  /// Rises with each mutation of a log. 0 if a later truncation took over this mutation's effect on
  /// the marks and its completion.
  uint64_t ticket = 0;
  bool commits_metadata = false;
  /// Waits for a batch that something else starts.
  bool is_lazy = false;

  bool has_log_bytes() const { return type == EntryType::kAppend && !data.empty(); }
};

/// Adds `mutation` to a log's queue, and drops the queued bytes that it discards, which may be
/// waiting for space. Any prefix of the result still equals a prefix of the calls.
void enqueue_mutation(std::deque<Mutation>& queue, Mutation mutation);

}  // namespace walwitness::journal
