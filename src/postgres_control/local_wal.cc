#include "postgres_control/local_wal.h"

#include <charconv>
#include <set>

#include "base/check.h"
#include "io/local_files.h"
#include "postgres/wal_scanner.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr size_t kSegmentNameBytes = 24;
constexpr size_t kRecordAlignment = 8;

std::set<TimelineId> list_segment_timelines(const filesystem::path& wal_directory) {
  std::set<TimelineId> timelines;
  for (const auto& entry : filesystem::directory_iterator(wal_directory)) {
    const std::string name = entry.path().filename();
    if (name.size() != kSegmentNameBytes ||
        name.find_first_not_of("0123456789ABCDEF") != name.npos) {
      continue;
    }
    TimelineId timeline = 0;
    std::from_chars(name.data(), name.data() + 8, timeline, 16);
    timelines.insert(timeline);
  }
  return timelines;
}

/// The scan starts at a segment boundary, because only the link to its predecessor tells a record
/// from one that a recycled file has kept.
Result<bool> has_record_after(const filesystem::path& wal_directory, const ClusterMetadata& node,
                              Lsn lsn) {
  const uint64_t segment_bytes = node.segment_bytes;
  Lsn segment_lsn = get_segment_start(lsn, segment_bytes);
  WalScanner scanner(get_layout(node), segment_lsn);
  for (;; segment_lsn += segment_bytes) {
    const TimelineId timeline = get_timeline_at(node, segment_lsn + (segment_bytes - 1)).timeline;
    const filesystem::path path =
        wal_directory / get_segment_file_name(timeline, segment_lsn, segment_bytes);
    if (!filesystem::exists(path)) return false;
    ASSIGN_OR_RETURN(const std::string file, read_file(path));
    // An error hides the records that the same call has passed.
    for (size_t offset = 0; offset < file.size(); offset += kRecordAlignment) {
      const Result<Lsn> end_lsn =
          scanner.scan({file.data() + offset, std::min(kRecordAlignment, file.size() - offset)});
      if (!end_lsn || *end_lsn > lsn) return end_lsn.has_value();
    }
  }
}

}  // namespace

Result<bool> has_diverged_wal(const filesystem::path& wal_directory, const ClusterMetadata& control,
                              const ClusterMetadata& primary) {
  std::set<TimelineId> timelines = list_segment_timelines(wal_directory);
  timelines.insert(control.timeline);
  for (auto entry = timelines.find(control.timeline); entry != timelines.end(); ++entry) {
    ClusterMetadata node = control;
    node.timeline = *entry;
    if (node.timeline > 1) {
      ASSIGN_OR_RETURN(node.history_files[node.timeline],
                       read_file(wal_directory / get_history_file_name(node.timeline)));
      RETURN_IF_ERROR(validate_metadata(node));
    }
    const Lsn fork_lsn = find_timeline_divergence(node, primary);
    if (fork_lsn == kMaxLsn) continue;
    if (!find_timeline(primary, node.timeline)) return true;
    ASSIGN_OR_RETURN(const bool has_record, has_record_after(wal_directory, node, fork_lsn));
    if (has_record) return true;
  }
  return false;
}

Status fetch_missing_wal(ClusterClient& client, const Configuration& active,
                         const std::string& node, const NodeState& primary,
                         const filesystem::path& wal_directory) {
  ASSIGN_OR_RETURN(const SlotStatus slot, client.get_slot_status(active, node));
  ASSIGN_OR_RETURN(const StreamStatus witness, client.get_stream_status(active));
  const uint64_t segment_bytes = primary.metadata.segment_bytes;
  for (Lsn begin_lsn =
           get_segment_start(std::min(slot.slot.flush_lsn, primary.end_lsn), segment_bytes);
       begin_lsn < witness.commit_lsn; begin_lsn += segment_bytes) {
    const TimelineId timeline =
        get_timeline_at(primary.metadata, begin_lsn + (segment_bytes - 1)).timeline;
    const filesystem::path path =
        wal_directory / get_segment_file_name(timeline, begin_lsn, segment_bytes);
    if (begin_lsn + segment_bytes <= primary.end_lsn && filesystem::exists(path)) continue;
    const Lsn end_lsn = std::min(begin_lsn + segment_bytes, witness.commit_lsn);
    std::string segment;
    for (Lsn lsn = begin_lsn; lsn < end_lsn; lsn += ReadLog::kMaxBytes) {
      const ReadLog request{active.stream, active.system_id, active.history, lsn,
                            std::min(lsn + ReadLog::kMaxBytes, end_lsn)};
      ASSIGN_OR_RETURN(const ReadLogResponse log, client.call_witness(active, request));
      segment += log.data;
    }
    segment.resize(segment_bytes);
    RETURN_IF_ERROR(write_file(path, segment));
  }
  return {};
}

}  // namespace walwitness::postgres
