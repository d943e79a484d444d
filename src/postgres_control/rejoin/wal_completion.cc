#include "postgres_control/rejoin/wal_completion.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "io/local_files.h"
#include "postgres/module_protocol.h"
#include "postgres/wal_format.h"
#include "postgres_control/rejoin/local_wal.h"
#include "postgres_control/rejoin/wal_reader.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr Duration kWitnessTimeout = std::chrono::seconds(2);

/// Returns nullopt unless the next start of the server is a primary's crash recovery.
Result<std::optional<ClusterMetadata>> read_crashed_primary(const Configuration& active,
                                                            const DataDirectory& directory) {
  if (!active.has_parallel_flush || directory.has_file("backup_label")) return std::nullopt;
  ASSIGN_OR_RETURN(const ControlData data, directory.read_control_data());
  if (data.was_standby || data.is_shut_down || data.metadata.system_id != active.system_id) {
    return std::nullopt;
  }
  return data.metadata;
}

/// Returns a page boundary below which a primary that has sent `end_lsn` had flushed its WAL.
Lsn find_flushed_lsn(const ClusterMetadata& node, Lsn end_lsn) {
  const uint64_t offset = end_lsn - Lsn{kMaxUnflushedBytes + node.page_bytes};
  return Lsn{offset - offset % node.page_bytes};
}

/// Calls `visit` with the path of each segment that overlaps `wal`, which starts at `begin_lsn`,
/// with the overlap's position and with its bytes.
Status visit_segments(
    const DataDirectory& directory, const ClusterMetadata& node, Lsn begin_lsn,
    std::string_view wal,
    const std::function<Status(const filesystem::path&, Lsn, std::string_view)>& visit) {
  for (Lsn lsn = begin_lsn; !wal.empty();) {
    const std::string_view part =
        wal.substr(0, node.segment_bytes - lsn.value % node.segment_bytes);
    RETURN_IF_ERROR(
        visit(directory.get_path() / "pg_wal" / get_replayed_file_name(node, lsn), lsn, part));
    lsn += part.size();
    wal.remove_prefix(part.size());
  }
  return {};
}

/// Returns an empty string for a file that does not exist.
Result<std::string> read_segment(const filesystem::path& path) {
  return filesystem::exists(path) ? read_file(path) : std::string();
}

/// Returns the position of the first byte of `wal` that the directory lacks, or kMaxLsn.
Result<Lsn> find_first_difference(const DataDirectory& directory, const ClusterMetadata& node,
                                  Lsn begin_lsn, std::string_view wal) {
  Lsn difference_lsn = kMaxLsn;
  const auto compare = [&](const filesystem::path& path, Lsn lsn, std::string_view part) -> Status {
    ASSIGN_OR_RETURN(std::string segment, read_segment(path));
    segment.erase(0, lsn.value % node.segment_bytes);
    const auto difference = std::ranges::mismatch(part, segment).in1;
    if (difference != part.end()) {
      difference_lsn = std::min(difference_lsn, lsn + (difference - part.begin()));
    }
    return {};
  };
  RETURN_IF_ERROR(visit_segments(directory, node, begin_lsn, wal, compare));
  return difference_lsn;
}

/// A node that differs at `begin_lsn` has an old disk, unless the segment was never written.
bool has_prefix(const ClusterMetadata& node, Lsn begin_lsn, Lsn difference_lsn) {
  return difference_lsn > begin_lsn || begin_lsn.value % node.segment_bytes == 0;
}

/// Returns true if a page of `wal`, which starts at a page boundary, is from a later timeline.
bool has_later_timeline(const ClusterMetadata& node, std::string_view wal) {
  for (size_t offset = 0; offset + sizeof(PageHeader) <= wal.size(); offset += node.page_bytes) {
    if (load_unaligned<PageHeader>(wal.data() + offset).timeline > node.timeline) return true;
  }
  return false;
}

/// `wal` is the stream's log from `begin_lsn`, a page boundary, to a record's end.
Status append_missing_wal(ClusterClient& client, const DataDirectory& directory,
                          const ClusterMetadata& node, Lsn begin_lsn, std::string_view wal) {
  ASSIGN_OR_RETURN(const Lsn missing_lsn, find_first_difference(directory, node, begin_lsn, wal));
  if (missing_lsn == kMaxLsn || !has_prefix(node, begin_lsn, missing_lsn) ||
      has_later_timeline(node, wal))
    return {};
  ASSIGN_OR_RETURN(const bool has_own_record,
                   has_record_after(directory.get_path() / "pg_wal", node, missing_lsn));
  if (has_own_record) return {};
  client.report_progress(fmt::format("appending the WAL from {} to {}, which was not flushed here",
                                     format_lsn(missing_lsn), format_lsn(begin_lsn + wal.size())));
  return replace_wal(directory, node, missing_lsn, wal.substr(missing_lsn - begin_lsn),
                     /*may_create=*/true);
}

}  // namespace

Status complete_primary_wal(ClusterClient& client, const Configuration& active,
                            const DataDirectory& directory) {
  ASSIGN_OR_RETURN(const auto node, read_crashed_primary(active, directory));
  if (!node) return {};
  NodeClient witnesses(client.get_loop(), {});
  Configuration source = active;
  StreamStatus longest;
  for (const Member& witness : list_witnesses(active)) {
    ASSIGN_OR_RETURN(const HostStatus host, client.wait_for_result<HostStatus>([&](auto on_done) {
      witnesses.get_host_status(witness, active.stream, kWitnessTimeout, std::move(on_done));
    }));
    const StreamStatus status = host.streams.empty() ? StreamStatus{} : host.streams.front();
    if (status.term > active.term) {
      return make_error(ErrorCode::kStaleTerm, "log host {} has term={}, above term={}",
                        witness.name, status.term, active.term);
    }
    if (status.term != active.term || status.flush_lsn <= longest.flush_lsn) continue;
    longest = status;
    source.witness = witness;
  }
  const Lsn begin_lsn = std::max(find_flushed_lsn(*node, longest.flush_lsn),
                                 longest.start_lsn + (-longest.start_lsn.value % node->page_bytes));
  ASSIGN_OR_RETURN(const std::string wal,
                   read_witness_log(client, source, begin_lsn, longest.flush_lsn));
  return append_missing_wal(client, directory, *node, begin_lsn, wal);
}

Result<EarlyFork> find_early_fork(ClusterClient& client, const Configuration& active,
                                  const DataDirectory& directory, const ClusterMetadata& node,
                                  const ClusterMetadata& primary) {
  const Lsn end_lsn = find_timeline_divergence(node, primary);
  const auto read_stream_wal = [&](Lsn begin_lsn) {
    Result<std::string> wal = read_witness_log(client, active, begin_lsn, end_lsn);
    return wal ? wal : read_primary_log(client, active, primary, begin_lsn, end_lsn);
  };
  const Lsn begin_lsn = find_flushed_lsn(node, end_lsn);
  ASSIGN_OR_RETURN(const std::string wal, read_stream_wal(begin_lsn));
  ASSIGN_OR_RETURN(const Lsn difference_lsn,
                   find_first_difference(directory, node, begin_lsn, wal));
  ASSIGN_OR_RETURN(const LocalWalEnd scan,
                   scan_local_wal(directory.get_path() / "pg_wal", node, begin_lsn,
                                  [&](const LocalWalRecord& record) {
                                    return record.end_lsn > std::min(difference_lsn, end_lsn);
                                  }));
  const Lsn lsn = scan.invalid_lsn == kMaxLsn ? scan.last_record_lsn : scan.end_lsn;
  // A timeline's first record is flushed before its primary sends anything.
  if (!has_prefix(node, begin_lsn, difference_lsn) ||
      lsn <= find_timeline(node, node.timeline)->begin_lsn) {
    return make_error(ErrorCode::kHistoryDiverged,
                      "its log at {} differs from the stream's, which has timeline {} up to {}",
                      format_lsn(difference_lsn), node.timeline, format_lsn(end_lsn));
  }
  ASSIGN_OR_RETURN(std::string stream_wal, read_stream_wal(lsn));
  return EarlyFork{lsn, std::move(stream_wal)};
}

// Without the zeros, a recovery would continue with any later record in the segment.
Status replace_wal(const DataDirectory& directory, const ClusterMetadata& node, Lsn begin_lsn,
                   std::string_view wal, bool may_create) {
  const auto write = [&](const filesystem::path& path, Lsn lsn, std::string_view part) -> Status {
    ASSIGN_OR_RETURN(std::string segment, read_segment(path));
    if (segment.empty() && !may_create) return {};
    segment.resize(lsn.value % node.segment_bytes);
    segment.append(part).resize(node.segment_bytes);
    return write_file(path, segment);
  };
  return visit_segments(directory, node, begin_lsn, wal, write);
}

}  // namespace walwitness::postgres
