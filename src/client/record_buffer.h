#pragma once

#include <deque>
#include <string_view>

#include "replication/log_queue.h"
#include "walwitness/log_writer.h"

namespace walwitness {

/// Encodes records into shared slabs, with one copy and no allocation per record. Slabs grow with
/// the traffic and are reused once nothing refers to them.
class RecordBuffer {
 public:
  explicit RecordBuffer(Lsn start_lsn) : queue_(start_lsn), end_lsn_(start_lsn) {}

  Lsn get_start_lsn() const { return queue_.get_start_lsn(); }
  Lsn get_end_lsn() const { return end_lsn_; }
  /// Requires payload.size() <= kMaxRecordBytes.
  void append_record(std::string_view payload, Compression compression);
  /// Returns the records that the caller has not released, through get_end_lsn.
  LogQueue& get_queue();
  /// Frees the slabs if no record was appended since the previous call.
  void free_idle_slabs();

 private:
  void start_slab(size_t min_size);

  LogQueue queue_;
  Lsn end_lsn_;
  Lsn idle_check_lsn_;
  Buffer slab_;
  size_t slab_offset_ = 0;
  /// Full slabs of the largest size, oldest first.
  std::deque<Buffer> full_slabs_;
};

}  // namespace walwitness
