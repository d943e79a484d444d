#pragma once

#include <filesystem>
#include <functional>

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {

struct SegmentFile {
  std::filesystem::path path;
  TimelineId timeline = 0;
  Lsn lsn;
};

/// Returns the segments of all timelines, sorted by name. Throws filesystem_error.
std::vector<SegmentFile> list_segment_files(const std::filesystem::path& wal_directory,
                                            uint64_t segment_bytes);

struct LocalWalRecord {
  Lsn begin_lsn;
  Lsn end_lsn;
  /// Without page headers. All of a transaction record, and otherwise kRecordPrefixBytes at most.
  std::string_view bytes;
};

/// Covers the name of a restore point, and the start of a logical message's prefix.
inline constexpr size_t kRecordPrefixBytes = 80;

/// Where a scan has stopped.
struct LocalWalEnd {
  /// The end of the last valid record, or the start of the first segment.
  Lsn end_lsn;
  /// The first aligned position that is invalid or in no file. kMaxLsn if the visitor has stopped.
  Lsn invalid_lsn;
  /// Where the record before end_lsn begins, as far as the scan has seen it.
  Lsn last_record_lsn;
  /// What follows end_lsn, like LocalWalRecord::bytes.
  std::string incomplete_bytes;
};

/// Passes each valid record that ends above `lsn` to `visit`, until that returns true. The scan
/// starts at a segment boundary, because only the link to its predecessor tells a record from one
/// that a recycled file has kept. Blocks, and throws filesystem_error.
Result<LocalWalEnd> scan_local_wal(const std::filesystem::path& wal_directory,
                                   const ClusterMetadata& node, Lsn lsn,
                                   const std::function<bool(const LocalWalRecord&)>& visit);

}  // namespace walwitness::postgres
