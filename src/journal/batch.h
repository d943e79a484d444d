#pragma once

#include "journal/payload_encoder.h"
#include "journal/shared_log.h"
#include "journal/write_queue.h"

namespace walwitness::journal {

struct StagedEntry {
  Entry entry;
  SharedLogPointer log;
  /// The log's mutations up to this ticket are complete with this entry.
  uint64_t ticket = 0;
  bool is_last_of_log = true;
};

/// A lane's next batch. Staging only reserves space, so that it is quick enough for the
/// lock of Sequencer; `seal` compresses and copies the payloads.
class Batch {
 public:
  Batch(uint64_t max_batch_bytes, bool uses_huge_pages)
      : slab_bytes_(max_batch_bytes), uses_huge_pages_(uses_huge_pages) {}

  /// Discards the previous content.
  void open(uint64_t capacity_bytes);
  /// Moves mutations from the front of the log's queue into the batch, until the log has
  /// `share_bytes` in it. Without `may_append`, stops at the first log byte. Control mutations
  /// ignore the share.
  void stage_mutations(const SharedLogPointer& log, uint64_t share_bytes, bool may_append);
  SealedBatch seal();

  uint64_t get_free_bytes() const { return capacity_bytes_ - used_bytes_; }
  /// Returns the size of the blocks before compression.
  uint64_t get_max_size() const { return align_up(payload_end_ + entries_.size() * sizeof(Entry)); }
  uint64_t get_index_entry_count() const;
  /// Returns the payload bytes and entry overhead of `log`.
  uint64_t get_log_bytes(const SharedLog& log) const;
  const std::deque<StagedEntry>& get_entries() const { return entries_; }

 private:
  Entry& add_entry(const SharedLogPointer& log, EntryType type, Lsn lsn);
  /// Returns the log's last entry in the batch, adding an empty append at `lsn` if it has none.
  /// Returns nullptr if the batch is full.
  Entry* find_or_add_entry(const SharedLogPointer& log, Lsn lsn);
  void add_payload(SharedLog& log, Mutation& mutation, uint64_t size);
  /// Each returns true if the mutation is staged completely.
  bool stage_log_bytes(const SharedLogPointer& log, Mutation& mutation, uint64_t share_bytes);
  bool stage_control(const SharedLogPointer& log, Mutation& mutation);
  void stage_release(const SharedLogPointer& log, Lsn lsn);
  void reserve_slab_space(uint64_t size);

  const uint64_t slab_bytes_;
  const bool uses_huge_pages_;
  /// Sealed batches refer to these until they are written. The next one goes to the first.
  std::vector<Buffer> slabs_;
  uint64_t slab_offset_ = 0;
  uint64_t number_ = 0;
  uint64_t capacity_bytes_ = 0;
  uint64_t used_bytes_ = 0;
  uint64_t payload_end_ = 0;
  /// A deque, because SharedLog points into it.
  std::deque<StagedEntry> entries_;
  /// The parts of the entries' payloads, in order.
  std::vector<Bytes> payloads_;
  PayloadEncoder encoder_;
};

}  // namespace walwitness::journal
