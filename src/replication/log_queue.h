#pragma once

#include <deque>
#include <vector>

#include "walwitness/bytes.h"
#include "walwitness/types.h"

namespace walwitness {

/// A contiguous range of a log in memory, held as shared slices without copying.
class LogQueue {
 public:
  explicit LogQueue(Lsn start_lsn = {}) : start_lsn_(start_lsn), end_lsn_(start_lsn) {}

  Lsn get_start_lsn() const { return start_lsn_; }
  Lsn get_end_lsn() const { return end_lsn_; }
  uint64_t get_size() const { return end_lsn_ - start_lsn_; }

  void append(Bytes data);
  /// Discards the bytes below `start_lsn`, at most up to the end.
  void release(Lsn start_lsn);
  /// Discards the bytes from `end_lsn`. If it is below the start, the queue restarts there.
  void truncate(Lsn end_lsn);

  /// Returns the slice that starts at `begin_lsn`, which must be in [start, end).
  Bytes get_slice(Lsn begin_lsn, size_t max_bytes) const;
  /// Appends the slices of [begin_lsn, end_lsn), which must be in the queue, to `slices`.
  void collect_slices(Lsn begin_lsn, Lsn end_lsn, std::vector<Bytes>& slices) const;

 private:
  struct Entry {
    Lsn begin_lsn;
    Bytes data;
  };
  std::deque<Entry>::const_iterator find_entry(Lsn lsn) const;

  std::deque<Entry> entries_;
  Lsn start_lsn_;
  Lsn end_lsn_;
};

}  // namespace walwitness
