#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/status_messages.h"
#include "witness/storage/stream_metadata.h"

namespace walwitness {

/// The log that overrides have dropped from a stream's history. It can be the only copy of
/// acknowledged commits, so only `clear` deletes it.
///
/// Nothing is copied. An OrphanRecord pins the runs that hold the log, and StreamLog goes on
/// reading their bytes below fork_lsn. Once it needs a pinned run no longer, it passes the run to
/// this set instead of deleting it. Each record is the metadata of a journal log of its own.
class OrphanSet {
 public:
  /// What the records require of one run.
  struct Pin {
    /// The run must not be released above this position, nor be truncated.
    Lsn start_lsn = kMaxLsn;
    /// The run's bytes from here are not the stream's.
    Lsn fork_lsn = kMaxLsn;
  };

  OrphanSet(Journal& journal, MetadataStore& store) : journal_(journal), metadata_store_(store) {}

  /// `log` has `record` as its durable metadata.
  void add_recovered_record(RunId run_id, std::unique_ptr<RetainedLog> log, OrphanRecord record);
  /// Writes `record` to the empty `log`. Saves of the stream's metadata wait until it is durable,
  /// because a recovery truncates a run that has left the saved history and is not pinned.
  void add_new_record(RunId run_id, std::unique_ptr<RetainedLog> log, OrphanRecord record);
  /// Takes over a pinned run, and releases the bytes that no record needs.
  void adopt_run(RunId run_id, std::unique_ptr<RetainedLog> run);
  /// Deletes the durable records, and the adopted runs that are then no longer pinned.
  void clear();

  std::optional<Pin> find_pin(RunId run_id) const;
  /// Returns true if a record or an adopted run has this ID.
  bool contains(RunId run_id) const { return entries_.contains(run_id) || runs_.contains(run_id); }
  /// Lists the durable records.
  std::vector<OrphanStatus> list_statuses() const;

 private:
  struct Entry {
    std::unique_ptr<RetainedLog> log;
    OrphanRecord record;
    bool is_durable = true;
  };

  Journal& journal_;
  MetadataStore& metadata_store_;
  std::map<RunId, Entry> entries_;
  std::map<RunId, std::unique_ptr<RetainedLog>> runs_;
};

}  // namespace walwitness
