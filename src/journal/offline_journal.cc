#include "journal/offline_journal.h"

#include "base/check.h"
#include "journal/block_reader.h"
#include "journal/read_plan.h"
#include "journal/segment_scanner.h"

namespace walwitness {

using namespace journal;

namespace {

/// Bounds the part of a segment that one read covers.
constexpr uint64_t kMaxSpanBytes = 4 * kMiB;

/// Sorts `ranges`, and joins those that overlap or touch.
std::vector<LogRange> merge_ranges(std::vector<LogRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<LogRange> merged;
  for (const LogRange& range : ranges) {
    if (merged.empty() || merged.back().log_id != range.log_id ||
        merged.back().end_lsn < range.begin_lsn) {
      merged.push_back(range);
    }
    merged.back().end_lsn = std::max(merged.back().end_lsn, range.end_lsn);
  }
  return merged;
}

}  // namespace

OfflineJournal::OfflineJournal(FileSystem& file_system, std::string directory,
                               std::shared_ptr<Manifest> manifest, RecoveredJournal recovered)
    : file_system_(file_system),
      directory_(std::move(directory)),
      manifest_(std::move(manifest)),
      recovered_(std::move(recovered)) {}

Result<std::unique_ptr<OfflineJournal>> OfflineJournal::open(FileSystem& file_system,
                                                             const std::string& directory) {
  ASSIGN_OR_RETURN(const auto manifest, Manifest::open(file_system, directory, true));
  ASSIGN_OR_RETURN(RecoveredJournal recovered,
                   recover_journal(file_system, directory, *manifest, std::nullopt, true));
  if (manifest->is_empty()) {
    if (recovered.is_short) return make_error(ErrorCode::kCorruption, "{}", recovered.problems[0]);
    return make_error(ErrorCode::kNotFound, "{} holds no journal", directory);
  }
  return std::unique_ptr<OfflineJournal>(
      new OfflineJournal(file_system, directory, manifest, std::move(recovered)));
}

OfflineJournal::Summary OfflineJournal::get_summary() const {
  const JournalRecord& record = recovered_.catalog.journal;
  Summary summary{.watermark = {record.incarnation, record.batch_sequence},
                  .capacity_bytes = record.capacity_bytes,
                  .segment_bytes = record.segment_bytes,
                  .has_torn_write = recovered_.has_torn_write,
                  .may_have_corrupt_end = recovered_.may_have_corrupt_end,
                  .is_short = recovered_.is_short};
  for (const Segment& segment : recovered_.catalog.get_segments()) {
    if (segment.state == SegmentState::kAbsent) continue;
    ++summary.segment_count;
    if (segment.extent_count == 0) ++summary.free_segment_count;
  }
  return summary;
}

std::vector<OfflineJournal::Log> OfflineJournal::list_logs() const {
  std::vector<Log> logs;
  for (const auto& [log_id, log] : recovered_.catalog.get_logs()) {
    logs.push_back({log_id, get_durable_positions(log.marks, log.flush_lsn), log.metadata.value});
  }
  return logs;
}

Status OfflineJournal::load_segment(SegmentId segment_id) {
  if (segment_id == loaded_segment_id_) return {};
  loaded_segment_id_ = kNoSegment;
  loaded_index_ = {};
  ASSIGN_OR_RETURN(loaded_file_, open_existing_file(
                                     file_system_, get_segment_path(directory_, segment_id), true));
  const Segment& segment = recovered_.catalog.get_segment(segment_id);
  if (segment.index) {
    loaded_index_ = *segment.index;
  } else if (loaded_file_) {
    ASSIGN_OR_RETURN(loaded_index_, load_index(*loaded_file_, segment));
  }
  loaded_segment_id_ = segment_id;
  return {};
}

Result<Bytes> OfflineJournal::read(LogId log_id, Lsn begin_lsn, size_t max_bytes) {
  ASSIGN_OR_RETURN(const VerifiedRead verified, read_verified(log_id, begin_lsn, max_bytes));
  return verified.get_data();
}

Result<VerifiedRead> OfflineJournal::read_verified(LogId log_id, Lsn begin_lsn, size_t max_bytes) {
  ASSIGN_OR_RETURN(const Extent extent, locate_lsn(recovered_.catalog, log_id, begin_lsn));
  const bool is_hole = extent.segment_id == kNoSegment;
  if (!is_hole) RETURN_IF_ERROR(load_segment(extent.segment_id));
  const uint64_t size = std::clamp<uint64_t>(max_bytes, 1, extent.get_end_lsn() - begin_lsn);
  RawRead raw = plan_read({log_id, begin_lsn, begin_lsn + size}, extent,
                          is_hole ? nullptr : &loaded_index_, kMaxSpanBytes);
  if (!raw.entries.empty()) {
    const uint64_t offset = align_down(raw.entries.front().offset);
    const uint64_t span_bytes = raw.entries.back().get_end_offset() - offset;
    BlockReader reader(*loaded_file_, 0);
    ASSIGN_OR_RETURN(const std::string_view content, reader.read(offset, span_bytes));
    const Bytes span = pad_with_zeros(content, span_bytes);
    for (const IndexEntry& entry : raw.entries) {
      raw.parts.push_back(span.slice(entry.offset - offset, entry.get_stored_bytes()));
    }
  }
  return verify_read(raw);
}

Result<OfflineJournal::Verification> OfflineJournal::verify() {
  const Catalog& catalog = recovered_.catalog;
  std::vector<std::vector<LogExtent>> extents(catalog.get_segments().size());
  for (const auto& [log_id, log] : catalog.get_logs()) {
    for (const Extent& extent : log.extents) extents[extent.segment_id].push_back({log_id, extent});
  }
  Verification verification{.problems = recovered_.problems,
                            .damaged_ranges = recovered_.damaged_ranges};
  if (recovered_.is_short) verification.problems.emplace_back("durable writes may be lost");
  for (const Segment& segment : catalog.get_segments()) {
    if (segment.state != SegmentState::kActive && segment.state != SegmentState::kClosed) continue;
    RETURN_IF_ERROR(verify_segment(segment, extents[segment.id], verification));
  }
  verification.damaged_ranges = merge_ranges(std::move(verification.damaged_ranges));
  return verification;
}

Status OfflineJournal::verify_segment(const Segment& segment, const std::vector<LogExtent>& extents,
                                      Verification& verification) {
  const std::string path = get_segment_path(directory_, segment.id);
  auto opened = open_existing_file(file_system_, path, true);
  if (!opened && opened.error().code == ErrorCode::kIoError) {
    verification.problems.push_back(opened.error().message);
    for (const auto& [log_id, extent] : extents) {
      verification.damaged_ranges.push_back({log_id, extent.begin_lsn, extent.get_end_lsn()});
    }
    return {};
  }
  ASSIGN_OR_RETURN(const auto file, std::move(opened));
  if (!file) return {};  // Recovery reported it.
  ASSIGN_OR_RETURN(const std::optional<SegmentIndex> stored_index, read_index(*file, segment));
  SegmentIndex index;
  uint64_t intact_offset = 0;
  const auto has_indexed_payload_below = [&](uint64_t offset) {
    const auto entries = stored_index ? stored_index->get_entries() : std::span<const IndexEntry>();
    const auto entry = std::ranges::lower_bound(entries, intact_offset, {}, &IndexEntry::offset);
    return entry != entries.end() && entry->offset < offset;
  };
  const auto report_damage_below = [&](uint64_t offset) {
    if (offset == intact_offset) return;
    verification.problems.push_back(
        fmt::format("{} is damaged between offsets {} and {}", path, intact_offset, offset));
  };
  RETURN_IF_ERROR(scan_segment(*file, segment, segment.data_bytes, [&](const ScannedBatch& batch) {
    batch.add_to_index(index);
    if (!batch.is_intact()) return;
    // A crash leaves a hole where another lane was writing.
    const BatchHeader& header = batch.header;
    const bool may_follow_hole = header.durable_sequence + 1 < header.sequence;
    if (!may_follow_hole || has_indexed_payload_below(header.offset))
      report_damage_below(header.offset);
    intact_offset = batch.get_end_offset();
    ++verification.batch_count;
    verification.verified_bytes += header.get_batch_bytes();
  }));
  report_damage_below(segment.data_bytes);

  if (segment.index_bytes != 0 && !stored_index) {
    verification.problems.push_back(fmt::format("the index of {} is damaged", path));
  }
  for (const auto& [log_id, extent] : extents) {
    for (const LogRange& gap : index.find_gaps(log_id, extent)) {
      // The stored index still locates payloads whose batch header is damaged.
      for (Lsn lsn = gap.begin_lsn; lsn < gap.end_lsn;) {
        ASSIGN_OR_RETURN(const VerifiedRead verified,
                         read_verified(log_id, lsn, gap.end_lsn - lsn));
        lsn += verified.data.size();
        if (!verified.damaged_range) continue;
        verification.damaged_ranges.push_back(*verified.damaged_range);
        lsn = verified.damaged_range->end_lsn;
      }
    }
  }
  return {};
}

}  // namespace walwitness
