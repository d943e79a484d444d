#include "journal/segment_index.h"

namespace walwitness::journal {

std::optional<SegmentIndex> SegmentIndex::parse(std::string_view encoded, uint64_t data_bytes) {
  SegmentIndex index;
  uint64_t end_offset = 0;
  for (const IndexEntry& entry : load_array<IndexEntry>(encoded)) {
    if (entry.offset < end_offset || entry.size == 0 || entry.size > kMaxPayloadBytes ||
        entry.size > kMaxLsn - entry.lsn || entry.compressed_bytes > entry.size) {
      return std::nullopt;
    }
    end_offset = entry.get_end_offset();
    index.add_entry(entry);
  }
  if (end_offset > data_bytes) return std::nullopt;
  return index;
}

void SegmentIndex::add_entry(const IndexEntry& entry) {
  LogEntries& log = logs_[entry.log_id];
  log.positions.push_back(static_cast<uint32_t>(entries_.size()));
  log.byte_count += entry.get_stored_bytes();
  entries_.push_back(entry);
}

void SegmentIndex::add_entry(const Entry& entry, uint32_t payload_offset) {
  add_entry({entry.log_id, entry.lsn, payload_offset, entry.payload_bytes, entry.payload_checksum,
             entry.get_compressed_bytes(), entry.has_record_deltas});
}

uint64_t SegmentIndex::get_log_bytes(LogId log_id) const {
  const auto log = logs_.find(log_id);
  return log == logs_.end() ? 0 : log->second.byte_count;
}

std::vector<LogRange> SegmentIndex::list_log_ranges() const {
  std::vector<LogRange> ranges;
  ranges.reserve(logs_.size());
  for (const auto& [log_id, log] : logs_) {
    ranges.push_back({log_id, entries_[log.positions.front()].lsn,
                      entries_[log.positions.back()].get_end_lsn()});
  }
  std::ranges::sort(ranges);
  return ranges;
}

std::span<const uint32_t> SegmentIndex::find_positions(LogId log_id, const Extent& extent) const {
  const auto log = logs_.find(log_id);
  if (log == logs_.end()) return {};
  auto begin = log->second.positions.begin();
  auto end = log->second.positions.end();
  const auto find_first_not = [&](auto predicate) {
    return std::partition_point(begin, end,
                                [&](uint32_t position) { return predicate(entries_[position]); });
  };
  begin = find_first_not([&](const auto& entry) { return entry.offset < extent.begin_offset; });
  end = find_first_not([&](const auto& entry) { return entry.offset < extent.end_offset; });
  begin =
      find_first_not([&](const auto& entry) { return entry.get_end_lsn() <= extent.begin_lsn; });
  end = find_first_not([&](const auto& entry) { return entry.lsn < extent.get_end_lsn(); });
  return {begin, end};
}

std::vector<IndexEntry> SegmentIndex::find_entries(LogId log_id, const Extent& extent,
                                                   uint64_t max_span_bytes) const {
  std::vector<IndexEntry> found;
  for (const uint32_t position : find_positions(log_id, extent)) {
    const IndexEntry& entry = entries_[position];
    if (found.empty()) {
      if (entry.lsn > extent.begin_lsn || entry.get_end_lsn() <= extent.begin_lsn) break;
    } else if (entry.lsn != found.back().get_end_lsn() ||
               entry.offset - found.front().offset > max_span_bytes) {
      break;
    }
    found.push_back(entry);
  }
  return found;
}

std::vector<LogRange> SegmentIndex::find_gaps(LogId log_id, const Extent& extent) const {
  std::vector<LogRange> gaps;
  Lsn covered_lsn = extent.begin_lsn;
  for (const uint32_t position : find_positions(log_id, extent)) {
    const IndexEntry& entry = entries_[position];
    if (entry.lsn > covered_lsn) gaps.push_back({log_id, covered_lsn, entry.lsn});
    covered_lsn = std::max(covered_lsn, entry.get_end_lsn());
  }
  if (covered_lsn < extent.get_end_lsn()) {
    gaps.push_back({log_id, covered_lsn, extent.get_end_lsn()});
  }
  return gaps;
}

}  // namespace walwitness::journal
