#pragma once

#include "journal/offline_journal.h"
#include "witness/storage/stream_metadata.h"

namespace walwitness {

/// One stream in the journal of a stopped witness. The journal outlives it.
class OfflineStream {
 public:
  /// `runs` are the journal logs that `metadata` lists. As in StreamLog, each counts only up to its
  /// divergence from the stream's history.
  OfflineStream(OfflineJournal& journal, StreamMetadata metadata,
                std::vector<OfflineJournal::Log> runs);
  /// The orphaned log of `record`, and as much of the log before it as `runs` still hold.
  OfflineStream(OfflineJournal& journal, OrphanRecord record,
                std::vector<OfflineJournal::Log> runs);

  const StreamMetadata& get_metadata() const { return metadata_; }
  /// Returns the lowest position from which the runs reach get_end_lsn without a gap.
  Lsn get_start_lsn() const { return start_lsn_; }
  /// Returns a lower bound of the committed log. Acknowledged commits can lie above it.
  Lsn get_commit_lsn() const { return commit_lsn_; }
  /// Returns the end of the last complete record.
  Lsn get_end_lsn() const { return end_lsn_; }

  /// For orphaned log, returns the position from which an override has dropped it.
  std::optional<Lsn> get_fork_lsn() const { return fork_lsn_; }
  bool is_listed_witness() const { return find_own_member() != nullptr; }

  /// Returns true if this witness is listed in the configuration, and has lost the end of its log.
  bool is_short() const;
  /// Returns why acknowledged commits may follow get_end_lsn, or an empty string. The journal
  /// cannot tell what happened after its host stopped, or what only another witness acknowledged.
  std::string describe_uncertain_end() const;

  /// Returns the state of the database's archive, as far as this witness knows it.
  const ArchiveState& get_archive() const {
    return metadata_.pending ? metadata_.pending->archive : metadata_.archive;
  }

  /// Returns at least one verified byte from `lsn`, which lies in `run`.
  using ObjectRead = std::function<Result<Bytes>(const OffloadedRun& run, Lsn lsn)>;
  /// Adds the offloaded log from `min_lsn` on, which can lower get_start_lsn.
  void add_offloaded_log(Lsn min_lsn, ObjectRead read_object);

  /// Reads between 1 and `max_bytes` verified bytes below get_end_lsn, from any run that has them.
  /// Fails with kLogNotRetained, kCorruption or an error of the object store.
  Result<Bytes> read(Lsn begin_lsn, size_t max_bytes) const;

 private:
  /// Returns nullptr if the configuration does not list this witness, or its name is unknown.
  const Member* find_own_member() const {
    return find_witness(metadata_.configuration, metadata_.witness_name);
  }

  /// Lowers start_lsn_ as far as the runs continue without a gap.
  void extend_start();

  OfflineJournal* journal_;
  StreamMetadata metadata_;
  std::vector<OfflineJournal::Log> runs_;
  ObjectRead read_object_;
  Lsn start_lsn_;
  Lsn commit_lsn_;
  Lsn end_lsn_;
  std::optional<Lsn> fork_lsn_;
};

/// Returns the streams that have log in `journal`, sorted by name and then by falling CopyRank.
Result<std::vector<OfflineStream>> list_offline_streams(OfflineJournal& journal);
/// Returns the orphaned log in `journal`, sorted by name, term and position.
std::vector<OfflineStream> list_offline_orphans(OfflineJournal& journal);

}  // namespace walwitness
