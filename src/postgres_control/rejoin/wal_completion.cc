#include "postgres_control/rejoin/wal_completion.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "io/local_files.h"
#include "postgres/module_protocol.h"
#include "postgres/wal_format.h"
#include "postgres_control/rejoin/local_wal.h"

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
  // A node that differs from the start has an old disk, unless the segment was never written.
  const bool has_prefix = missing_lsn > begin_lsn || begin_lsn.value % node.segment_bytes == 0;
  if (missing_lsn == kMaxLsn || !has_prefix || has_later_timeline(node, wal)) return {};
  ASSIGN_OR_RETURN(const bool has_own_record,
                   has_record_after(directory.get_path() / "pg_wal", node, missing_lsn));
  if (has_own_record) return {};
  client.report_progress(fmt::format("appending the WAL from {} to {}, which was not flushed here",
                                     format_lsn(missing_lsn), format_lsn(begin_lsn + wal.size())));
  // The rest of a segment becomes zeros, since recovery would reach any later record in it now.
  const auto write = [&](const filesystem::path& path, Lsn lsn, std::string_view part) -> Status {
    ASSIGN_OR_RETURN(std::string segment, read_segment(path));
    segment.resize(lsn.value % node.segment_bytes);
    segment.append(part).resize(node.segment_bytes);
    return write_file(path, segment);
  };
  return visit_segments(directory, node, missing_lsn, wal.substr(missing_lsn - begin_lsn), write);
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

Status complete_former_primary_wal(ClusterClient& client, const Configuration& active,
                                   const DataDirectory& directory, const ClusterMetadata& primary) {
  ASSIGN_OR_RETURN(const auto node, read_crashed_primary(active, directory));
  const Lsn fork_lsn = node ? find_timeline_divergence(*node, primary) : kMaxLsn;
  if (fork_lsn == kMaxLsn) return {};
  const Lsn begin_lsn = find_flushed_lsn(*node, fork_lsn);
  Result<std::string> wal = read_witness_log(client, active, begin_lsn, fork_lsn);
  if (!wal) wal = read_primary_log(client, active, primary, begin_lsn, fork_lsn);
  RETURN_IF_ERROR(wal);
  return append_missing_wal(client, directory, *node, begin_lsn, *wal);
}

}  // namespace walwitness::postgres
