#pragma once

#include <shared_mutex>

#include "journal/shared_log.h"

namespace walwitness::journal {

struct StagedEntry {
  Entry entry;
  SharedLogPointer log;
  /// The log's mutations up to this ticket are complete with this entry.
  uint64_t ticket = 0;
  bool is_last_of_log = true;
};

/// A payload whose location in a batch is reserved.
struct PayloadCopy {
  Bytes source;
  char* target = nullptr;
  /// Shared by the consecutive copies of one entry.
  uint32_t* checksum = nullptr;
};

/// The buffer of one write. Threads reserve space under the mutex of BatchQueue, and then copy
/// their payloads in parallel.
class Batch {
 public:
  /// `number` differs from that of earlier batches.
  Batch(uint64_t number, Buffer buffer, uint64_t capacity_bytes)
      : number_(number), buffer_(std::move(buffer)), capacity_bytes_(capacity_bytes) {}

  /// Moves mutations from the front of the log's queue into the batch, until the log has
  /// `share_bytes` in it, or only `headroom_bytes` are free. Without `may_append`, stops at the
  /// first log byte. Control mutations ignore the share.
  void stage_mutations(const SharedLogPointer& log, uint64_t share_bytes, uint64_t headroom_bytes,
                       bool may_append, std::vector<PayloadCopy>& copies);

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  uint64_t get_free_bytes() const { return capacity_bytes_ - used_bytes_; }
  /// Returns the payload bytes and entry overhead of `log`.
  uint64_t get_log_bytes(const SharedLog& log) const;
  const Buffer& get_buffer() const { return buffer_; }
  const std::deque<StagedEntry>& get_entries() const { return entries_; }

  /// Held shared while payloads are copied.
  std::shared_mutex copy_mutex;

 private:
  Entry& add_entry(const SharedLogPointer& log, EntryType type, Lsn lsn);
  /// Returns the log's last entry in the batch, adding an empty append at `lsn` if it has none.
  /// Returns nullptr if the batch is full.
  Entry* find_or_add_entry(const SharedLogPointer& log, Lsn lsn);
  void add_payload(SharedLog& log, Mutation& mutation, uint64_t size,
                   std::vector<PayloadCopy>& copies);
  /// Each returns true if the mutation is staged completely.
  bool stage_log_bytes(const SharedLogPointer& log, Mutation& mutation, uint64_t share_bytes,
                       uint64_t headroom_bytes, std::vector<PayloadCopy>& copies);
  bool stage_control(const SharedLogPointer& log, Mutation& mutation,
                     std::vector<PayloadCopy>& copies);
  void stage_release(const SharedLogPointer& log, Lsn lsn);

  uint64_t number_;
  Buffer buffer_;
  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = sizeof(BatchHeader);
  uint64_t payload_end_ = sizeof(BatchHeader);
  /// A deque, because PayloadCopy and SharedLog point into it.
  std::deque<StagedEntry> entries_;
};

void copy_payloads(const std::vector<PayloadCopy>& copies);

}  // namespace walwitness::journal
