#include "journal/catalog.h"

#include <utility>

namespace walwitness::journal {
namespace {

LogRecord create_log_record(LogId log_id, const LogState& log) {
  return {.log_id = log_id,
          .marks = log.marks,
          .flush_lsn = log.flush_lsn,
          .control_count = log.control_count};
}

/// Leaves a hole up to `lsn`. An entry starts beyond the end only if recovery skipped a lost batch.
void skip_lost_bytes(LogState& log, Lsn lsn) {
  if (lsn <= log.flush_lsn) return;
  log.placed_extents.push_back({log.flush_lsn, static_cast<uint32_t>(lsn - log.flush_lsn)});
}

}  // namespace

std::deque<Extent>::const_iterator LogState::find_extent(Lsn lsn) const {
  return std::ranges::upper_bound(extents, lsn, {}, &Extent::get_end_lsn);
}

const LogState* Catalog::find_log(LogId log_id) const {
  const auto log = logs_.find(log_id);
  return log == logs_.end() ? nullptr : &log->second;
}

Segment& Catalog::get_segment(SegmentId segment_id) {
  for (size_t id = segments_.size(); id <= segment_id; ++id) {
    segments_.emplace_back().id = static_cast<SegmentId>(id);
  }
  return segments_[segment_id];
}

Segment& Catalog::change_segment(SegmentId segment_id) {
  changed_segment_ids_.insert(segment_id);
  return get_segment(segment_id);
}

void Catalog::set_segment_state(SegmentId segment_id, SegmentState state) {
  Segment& segment = change_segment(segment_id);
  segment.state = state;
  std::erase(journal.active_segment_ids, segment_id);
  if (state == SegmentState::kActive) journal.active_segment_ids.push_back(segment_id);
  update_dead_segments(segment);
}

void Catalog::apply_entry(const Entry& entry, SegmentId segment_id, uint32_t payload_offset,
                          std::string_view metadata_part) {
  if (entry.type == EntryType::kRemove) return remove_log(entry.log_id);
  LogState& log = change_log(entry.log_id);
  const Lsn begin_lsn = entry.get_begin_lsn(log.flush_lsn);
  if (entry.type != EntryType::kReset) skip_lost_bytes(log, begin_lsn);
  if (entry.type == EntryType::kTruncate || entry.type == EntryType::kReset) {
    log.is_last_extent_open = false;
  }
  log.flush_lsn = begin_lsn + (entry.has_log_bytes() ? entry.payload_bytes : 0);
  if (entry.type == EntryType::kMetadataPart) {
    log.metadata.partial_value.resize(std::min(entry.lsn.value, LogStore::kMaxMetadataBytes));
    log.metadata.partial_value += metadata_part;
    log.is_metadata_changed = true;
  }
  if (entry.has_log_bytes()) {
    append_extent(log, {entry.lsn, entry.payload_bytes, segment_id, payload_offset,
                        payload_offset + entry.get_stored_bytes()});
  }
  if ((entry.flags & Entry::kCommitsMetadata) != 0) {
    log.metadata.value = std::exchange(log.metadata.partial_value, {});
    log.is_metadata_changed = true;
  }
  if (entry.type != EntryType::kAppend) ++log.control_count;
  log.marks = {std::min(entry.marks.start_lsn, log.flush_lsn),
               std::min(entry.marks.record_end_lsn, log.flush_lsn), entry.marks.commit_lsn};
  trim_extents(log);
}

void Catalog::append_extent(LogState& log, Extent extent) {
  Extent* last = log.extents.empty() ? nullptr : &log.extents.back();
  // A segment can hold more compressed log than Extent::size can count.
  if (log.is_last_extent_open && last != nullptr && last->segment_id == extent.segment_id &&
      last->get_end_lsn() == extent.begin_lsn && last->size < kMaxSegmentBytes) {
    get_segment(extent.segment_id).live_bytes += extent.size;
    last->size += extent.size;
    last->end_offset = extent.end_offset;
    extent = *last;
  } else {
    replace_range(log, extent);
  }
  log.is_last_extent_open = true;
  // Released extents would otherwise accumulate here, one for each append of a current log.
  std::vector<Extent>& placed = log.placed_extents;
  while (!placed.empty() && (placed.back().has_same_origin(extent) ||
                             placed.back().get_end_lsn() <= log.marks.start_lsn)) {
    placed.pop_back();
  }
  placed.push_back(extent);
}

void Catalog::place_extent(LogId log_id, const Extent& extent) {
  LogState& log = change_log(log_id);
  replace_range(log, extent);
  log.placed_extents.push_back(extent);
}

std::vector<Extent> Catalog::relocate_extent(LogId log_id, const Extent& source,
                                             const Extent& target) {
  const LogState* log = find_log(log_id);
  if (log == nullptr) return {};
  std::vector<Extent> moved_extents;
  for (auto extent = log->find_extent(target.begin_lsn);
       extent != log->extents.end() && extent->begin_lsn < target.get_end_lsn(); ++extent) {
    if (extent->has_same_origin(source)) {
      moved_extents.push_back(target.clip(extent->begin_lsn, extent->get_end_lsn()));
    }
  }
  for (const Extent& extent : moved_extents) place_extent(log_id, extent);
  return moved_extents;
}

void Catalog::replace_range(LogState& log, const Extent& extent) {
  std::deque<Extent>& extents = log.extents;
  const bool is_stored = extent.size > 0 && extent.segment_id != kNoSegment;
  if (is_stored) add_reference(extent);
  if (extents.empty() || extents.back().get_end_lsn() <= extent.begin_lsn) {
    if (is_stored) extents.push_back(extent);
    return;
  }
  const auto begin = extents.begin() + (log.find_extent(extent.begin_lsn) - extents.cbegin());
  auto end = begin;
  std::vector<Extent> replacements;
  if (is_stored) replacements.push_back(extent);
  for (; end != extents.end() && end->begin_lsn < extent.get_end_lsn(); ++end) {
    for (const Extent& rest :
         {end->clip({}, extent.begin_lsn), end->clip(extent.get_end_lsn(), kMaxLsn)}) {
      if (rest.size == 0) continue;
      add_reference(rest);
      replacements.push_back(rest);
    }
    remove_reference(*end);
  }
  std::ranges::sort(replacements, {}, &Extent::begin_lsn);
  if (std::ssize(replacements) == end - begin) {
    std::ranges::copy(replacements, begin);
  } else if (const auto position = extents.erase(begin, end); !replacements.empty()) {
    extents.insert(position, replacements.begin(), replacements.end());
  }
}

void Catalog::trim_extents(LogState& log) {
  std::deque<Extent>& extents = log.extents;
  const auto trim = [&](Extent& extent) {
    const Extent clipped = extent.clip(log.marks.start_lsn, log.flush_lsn);
    if (clipped.size == 0) {
      remove_reference(extent);
      return false;
    }
    if (clipped.size != extent.size) {
      get_segment(extent.segment_id).live_bytes -= extent.size - clipped.size;
      extent = clipped;
    }
    return true;
  };
  while (!extents.empty() && !trim(extents.front())) extents.pop_front();
  while (!extents.empty() && !trim(extents.back())) extents.pop_back();
}

void Catalog::add_reference(const Extent& extent) {
  Segment& segment = get_segment(extent.segment_id);
  segment.live_bytes += extent.size;
  if (++segment.extent_count == 1) update_dead_segments(segment);
}

void Catalog::remove_reference(const Extent& extent) {
  Segment& segment = get_segment(extent.segment_id);
  segment.live_bytes -= extent.size;
  if (--segment.extent_count == 0) update_dead_segments(segment);
}

void Catalog::update_dead_segments(const Segment& segment) {
  if (segment.state == SegmentState::kClosed && segment.extent_count == 0) {
    dead_segment_ids_.insert(segment.id);
  } else {
    dead_segment_ids_.erase(segment.id);
  }
}

LogState& Catalog::change_log(LogId log_id) {
  LogState& log = logs_[log_id];
  if (!std::exchange(log.is_changed, true)) changed_log_ids_.insert(log_id);
  return log;
}

void Catalog::remove_log(LogId log_id) {
  for (const Extent& extent : change_log(log_id).extents) remove_reference(extent);
  logs_.erase(log_id);
}

std::vector<LogExtent> Catalog::list_extents(SegmentId segment_id) const {
  if (const Segment& segment = segments_[segment_id]; segment.index) {
    std::vector<LogExtent> found = find_extents(segment_id, segment.index->list_log_ranges());
    if (found.size() == segment.extent_count) return found;
  }
  std::vector<LogRange> ranges;
  ranges.reserve(logs_.size());
  for (const auto& [log_id, log] : logs_) ranges.push_back({log_id, Lsn{}, kMaxLsn});
  return find_extents(segment_id, ranges);
}

std::vector<LogExtent> Catalog::find_extents(SegmentId segment_id,
                                             const std::vector<LogRange>& ranges) const {
  std::vector<LogExtent> found;
  for (const auto& [log_id, begin_lsn, end_lsn] : ranges) {
    const LogState* log = find_log(log_id);
    if (log == nullptr) continue;
    for (auto extent = log->find_extent(begin_lsn);
         extent != log->extents.end() && extent->begin_lsn < end_lsn; ++extent) {
      if (extent->segment_id == segment_id) found.push_back({log_id, *extent});
    }
  }
  return found;
}

std::vector<LogRange> Catalog::list_holes(LogId log_id) const {
  const LogState& log = logs_.at(log_id);
  std::vector<LogRange> holes;
  Lsn covered_lsn = log.marks.start_lsn;
  for (const Extent& extent : log.extents) {
    if (extent.begin_lsn > covered_lsn) holes.push_back({log_id, covered_lsn, extent.begin_lsn});
    covered_lsn = extent.get_end_lsn();
  }
  if (covered_lsn < log.flush_lsn) holes.push_back({log_id, covered_lsn, log.flush_lsn});
  return holes;
}

void Catalog::apply_record(ManifestRecord record) {
  if (record.is_snapshot) *this = {};
  journal = std::move(record.journal);
  for (const SegmentRecord& segment_record : record.segments) {
    Segment& segment = get_segment(segment_record.id);
    static_cast<SegmentRecord&>(segment) = segment_record;
    update_dead_segments(segment);
  }
  for (LogRecord& log_record : record.logs) {
    if (log_record.is_removed) {
      remove_log(log_record.log_id);
      changed_log_ids_.erase(log_record.log_id);
      continue;
    }
    LogState& log = logs_[log_record.log_id];
    log.marks = log_record.marks;
    log.flush_lsn = log_record.flush_lsn;
    log.control_count = log_record.control_count;
    if (log_record.metadata) log.metadata = std::move(*log_record.metadata);
    for (const Extent& extent : log_record.extents) replace_range(log, extent);
    trim_extents(log);
    log_record.extents = std::vector<Extent>();
  }
}

ManifestRecord Catalog::take_changes() {
  ManifestRecord record{.journal = journal};
  for (const SegmentId segment_id : std::exchange(changed_segment_ids_, {})) {
    record.segments.push_back(segments_[segment_id]);
  }
  for (const LogId log_id : std::exchange(changed_log_ids_, {})) {
    const auto found = logs_.find(log_id);
    if (found == logs_.end()) {
      record.logs.push_back({.log_id = log_id, .is_removed = true});
      continue;
    }
    LogState& log = found->second;
    LogRecord& log_record = record.logs.emplace_back(create_log_record(log_id, log));
    if (std::exchange(log.is_metadata_changed, false)) log_record.metadata = log.metadata;
    log_record.extents = std::exchange(log.placed_extents, {});
    log.is_changed = false;
  }
  return record;
}

ManifestRecord Catalog::create_snapshot() const {
  ManifestRecord record{.is_snapshot = true, .journal = journal};
  for (const Segment& segment : segments_) {
    if (segment.state != SegmentState::kAbsent) record.segments.push_back(segment);
  }
  for (const auto& [log_id, log] : logs_) {
    LogRecord& log_record = record.logs.emplace_back(create_log_record(log_id, log));
    log_record.metadata = log.metadata;
    log_record.extents.assign(log.extents.begin(), log.extents.end());
  }
  return record;
}

}  // namespace walwitness::journal
