#include "postgres_control/rejoin/local_wal.h"

#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "io/base64.h"
#include "io/local_files.h"
#include "postgres/wal_format.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/rejoin/wal_reader.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr uint8_t kXlogResourceManager = 0;
constexpr uint8_t kRestorePointInfo = 0x70;
constexpr uint64_t kFileChunkBytes = 16 * kMiB;

bool is_commit_record(const WalRecordHeader& header) {
  constexpr uint8_t kOperationMask = 0x70;
  constexpr uint8_t kCommit = 0x00, kPrepare = 0x10, kCommitPrepared = 0x30;
  const uint8_t operation = header.info & kOperationMask;
  return header.resource_manager == kTransactionResourceManager &&
         (operation == kCommit || operation == kPrepare || operation == kCommitPrepared);
}

/// Returns true if the first kRecordPrefixBytes of a record that ends above `lsn` satisfy
/// `predicate`.
Result<bool> find_record(const filesystem::path& wal_directory, const ClusterMetadata& node,
                         Lsn lsn, const std::function<bool(std::string_view prefix)>& predicate) {
  ASSIGN_OR_RETURN(const LocalWalEnd end,
                   scan_local_wal(wal_directory, node, lsn, [&](const LocalWalRecord& record) {
                     return predicate(record.bytes.substr(0, kRecordPrefixBytes));
                   }));
  return end.invalid_lsn == kMaxLsn;
}

}  // namespace

Result<bool> has_record_after(const filesystem::path& wal_directory, const ClusterMetadata& node,
                              Lsn lsn) {
  return find_record(wal_directory, node, lsn, [](std::string_view) { return true; });
}

// A probe commits a logical message. A seal commits no record of its own after a restore point,
// which has no transaction ID.
Result<bool> has_client_commit_after(const filesystem::path& wal_directory,
                                     const ClusterMetadata& node, Lsn lsn) {
  std::map<uint32_t, bool> has_client_record;
  size_t seal_count = 0;
  return find_record(wal_directory, node, lsn, [&](std::string_view prefix) {
    if (prefix.size() < sizeof(WalRecordHeader)) return true;
    const auto header = load_unaligned<WalRecordHeader>(prefix.data());
    const bool has_own_name = prefix.find("walwitness") != prefix.npos;
    const auto transaction = has_client_record.find(header.transaction_id);
    if (!is_commit_record(header)) {
      seal_count += has_own_name && header.resource_manager == kXlogResourceManager &&
                    header.info == kRestorePointInfo;
      has_client_record[header.transaction_id] |=
          !has_own_name || header.resource_manager != kMessageResourceManager;
      return false;
    }
    if (transaction != has_client_record.end()) return transaction->second;
    return seal_count-- == 0;
  });
}

Result<bool> has_diverged_wal(const filesystem::path& wal_directory, const ClusterMetadata& control,
                              const ClusterMetadata& primary) {
  std::set<TimelineId> timelines = {control.timeline};
  for (const SegmentFile& file : list_segment_files(wal_directory, control.segment_bytes))
    timelines.insert(file.timeline);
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

Result<std::string> read_primary_log(ClusterClient& client, const Configuration& active,
                                     const ClusterMetadata& primary, Lsn begin_lsn, Lsn end_lsn) {
  const uint64_t segment_bytes = primary.segment_bytes;
  const Lsn first_lsn = get_segment_start(begin_lsn, segment_bytes);
  std::string bytes;
  for (Lsn lsn = first_lsn; lsn < end_lsn; lsn += segment_bytes) {
    ASSIGN_OR_RETURN(
        const std::string segment,
        read_primary_file(client, active, "pg_wal/" + get_replayed_file_name(primary, lsn),
                          std::min(segment_bytes, end_lsn - lsn)));
    bytes += segment;
  }
  return bytes.erase(0, begin_lsn - first_lsn);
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
      segment = read_primary_log(client, active, primary.metadata, begin_lsn, end_lsn);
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
