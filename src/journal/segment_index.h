#pragma once

#include <map>

#include "journal/extent.h"

namespace walwitness::journal {

/// The locations and checksums of the log bytes in one segment.
class SegmentIndex {
 public:
  /// Returns nullopt unless the entries are in offset order and within `data_bytes`.
  static std::optional<SegmentIndex> parse(std::string_view encoded, uint64_t data_bytes);

  /// Entries are added in offset order.
  void add_entry(const IndexEntry& entry);
  void add_entry(const Entry& entry, uint32_t payload_offset);

  std::span<const IndexEntry> get_entries() const { return entries_; }
  /// Returns the size of the log's payloads as they are stored.
  uint64_t get_log_bytes(LogId log_id) const;
  /// Returns the range from each log's first payload to its last, in the order of the log ids.
  std::vector<LogRange> list_log_ranges() const;

  /// Returns contiguous entries from the one that contains the start of `extent`, up to its end or
  /// `max_span_bytes` of the segment. The result is empty if that first entry is missing.
  std::vector<IndexEntry> find_entries(LogId log_id, const Extent& extent,
                                       uint64_t max_span_bytes) const;
  /// Returns the ranges of `extent` that no entry covers.
  std::vector<LogRange> find_gaps(LogId log_id, const Extent& extent) const;

  /// Lacks the payloads of unreadable blocks. Such an index is never stored, and its gaps never
  /// become holes in the catalog.
  bool is_partial = false;

 private:
  struct LogEntries {
    /// Indexes into entries_.
    std::vector<uint32_t> positions;
    uint64_t byte_count = 0;
  };

  /// Returns the positions of the entries that overlap `extent`.
  std::span<const uint32_t> find_positions(LogId log_id, const Extent& extent) const;

  std::vector<IndexEntry> entries_;
  std::map<LogId, LogEntries> logs_;
};

}  // namespace walwitness::journal
