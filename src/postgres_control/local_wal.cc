#include "postgres_control/local_wal.h"

#include <charconv>
#include <set>

#include "base/check.h"
#include "io/base64.h"
#include "io/local_files.h"
#include "postgres/wal_scanner.h"
#include "postgres_control/statements.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr size_t kSegmentNameBytes = 24;
constexpr size_t kRecordAlignment = 8;
constexpr uint64_t kFileChunkBytes = 16 * kMiB;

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

Result<std::string> read_witness_log(ClusterClient& client, const Configuration& active,
                                     Lsn begin_lsn, Lsn end_lsn) {
  std::string bytes;
  for (Lsn lsn = begin_lsn; lsn < end_lsn; lsn += ReadLog::kMaxBytes) {
    const ReadLog request{active.stream, active.system_id, active.history, lsn,
                          std::min(lsn + ReadLog::kMaxBytes, end_lsn)};
    ASSIGN_OR_RETURN(const ReadLogResponse log, client.call_witness(active, request));
    bytes += log.data;
  }
  return bytes;
}

}  // namespace

// The scan starts at a segment boundary, because only the link to its predecessor tells a record
// from one that a recycled file has kept.
Result<bool> has_record_after(const filesystem::path& wal_directory, const ClusterMetadata& node,
                              Lsn lsn) {
  const uint64_t segment_bytes = node.segment_bytes;
  Lsn segment_lsn = get_segment_start(lsn, segment_bytes);
  WalScanner scanner(get_layout(node), segment_lsn);
  for (;; segment_lsn += segment_bytes) {
    const filesystem::path path = wal_directory / get_replayed_file_name(node, segment_lsn);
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

Result<bool> has_wal_up_to(const filesystem::path& wal_directory, const ClusterMetadata& primary,
                           Lsn lsn) {
  // A standby without the next timeline has the segment of the fork under the earlier name.
  const Lsn last_lsn{lsn.value - 1};
  ClusterMetadata node = primary;
  node.timeline = get_timeline_at(primary, last_lsn).timeline;
  if (node.timeline > 1)
    node.history_files[node.timeline] = get_history_file(primary, node.timeline);
  ASSIGN_OR_RETURN(const bool has_record, has_record_after(wal_directory, node, last_lsn));
  return has_record ? true : has_record_after(wal_directory, primary, last_lsn);
}

Status fetch_missing_wal(ClusterClient& client, const Configuration& active,
                         const NodeState& primary, Lsn fork_lsn,
                         const filesystem::path& wal_directory) {
  ASSIGN_OR_RETURN(const StreamStatus witness, client.get_stream_status(active));
  const uint64_t segment_bytes = primary.metadata.segment_bytes;
  for (Lsn begin_lsn = get_segment_start(fork_lsn, segment_bytes); begin_lsn < witness.commit_lsn;
       begin_lsn += segment_bytes) {
    const std::string name = get_replayed_file_name(primary.metadata, begin_lsn);
    if (begin_lsn + segment_bytes <= primary.end_lsn && filesystem::exists(wal_directory / name)) {
      continue;
    }
    const Lsn end_lsn = std::min(begin_lsn + segment_bytes, witness.commit_lsn);
    Result<std::string> segment = read_witness_log(client, active, begin_lsn, end_lsn);
    if (!segment && segment.error().code == ErrorCode::kLogNotRetained) {
      segment = read_primary_file(client, active, "pg_wal/" + name, end_lsn - begin_lsn);
    }
    RETURN_IF_ERROR(segment);
    segment->resize(segment_bytes);
    RETURN_IF_ERROR(write_file(wal_directory / name, *segment));
  }
  return {};
}

Status fetch_witness_segments(ClusterClient& client, const Configuration& active,
                              const ClusterMetadata& metadata, Lsn begin_lsn, Lsn end_lsn,
                              const filesystem::path& wal_directory) {
  const uint64_t segment_bytes = metadata.segment_bytes;
  for (Lsn lsn = get_segment_start(begin_lsn, segment_bytes); lsn < end_lsn; lsn += segment_bytes) {
    ASSIGN_OR_RETURN(std::string segment,
                     read_witness_log(client, active, lsn, std::min(lsn + segment_bytes, end_lsn)));
    segment.resize(segment_bytes);
    RETURN_IF_ERROR(write_file(wal_directory / get_replayed_file_name(metadata, lsn), segment));
  }
  return {};
}

Status fetch_primary_segments(ClusterClient& client, const Configuration& active,
                              const ClusterMetadata& metadata, Lsn begin_lsn, Lsn end_lsn,
                              const filesystem::path& wal_directory) {
  const uint64_t segment_bytes = metadata.segment_bytes;
  for (Lsn lsn = get_segment_start(begin_lsn, segment_bytes); lsn + segment_bytes <= end_lsn;
       lsn += segment_bytes) {
    const std::string name = get_replayed_file_name(metadata, lsn);
    if (filesystem::exists(wal_directory / name)) continue;
    ASSIGN_OR_RETURN(const std::string segment,
                     read_primary_file(client, active, "pg_wal/" + name, segment_bytes));
    RETURN_IF_ERROR(write_file(wal_directory / name, segment));
  }
  return {};
}

std::string get_replayed_file_name(const ClusterMetadata& metadata, Lsn lsn) {
  const uint64_t segment_bytes = metadata.segment_bytes;
  const Lsn last_lsn = get_segment_start(lsn, segment_bytes) + (segment_bytes - 1);
  return get_segment_file_name(get_timeline_at(metadata, last_lsn).timeline, lsn, segment_bytes);
}

Result<std::string> read_primary_file(ClusterClient& client, const Configuration& active,
                                      const std::string& path, uint64_t max_bytes) {
  std::string bytes;
  for (bool has_more = true; has_more;) {
    const uint64_t chunk_bytes = std::min(kFileChunkBytes, max_bytes - bytes.size());
    const std::string query = fmt::format(
        R"(SELECT replace(encode(chunk, 'base64'), E'\n', '')
           FROM pg_read_binary_file({}, {}, {}, true) AS chunk WHERE chunk IS NOT NULL)",
        quote_literal(path), bytes.size(), chunk_bytes);
    ASSIGN_OR_RETURN(const PqResult result, client.run_query(active, active.primary, query));
    const std::optional<std::string> chunk = decode_base64(result.get_text(0, 0));
    if (result.rows.empty() || !chunk) {
      return make_error(ErrorCode::kNotFound, "{} does not have {}", active.primary.name, path);
    }
    bytes += *chunk;
    has_more = chunk->size() == chunk_bytes && bytes.size() < max_bytes;
  }
  return bytes;
}

}  // namespace walwitness::postgres
