#pragma once

#include <optional>

#include "postgres/cluster_metadata.h"

namespace walwitness::simulation {

using postgres::ClusterMetadata;
using postgres::TimelineId;

inline constexpr SystemId kPostgresSystemId{7001};
inline constexpr uint64_t kWalSegmentBytes = kMiB;
inline constexpr uint32_t kWalPageBytes = 1024;
inline constexpr size_t kEmptyRecordBytes = 24;
inline constexpr std::string_view kServerVersion = "15.18";

inline Lsn get_segment_lsn(Lsn lsn) {
  return postgres::get_segment_start(lsn, kWalSegmentBytes);
}

struct WalRecord {
  enum class Kind : uint8_t { kEmpty = 0x20, kRow = 0x10, kSwitch = 0x40, kEndOfRecovery = 0x90 };
  Kind kind = Kind::kEmpty;
  /// The row of kRow, or the new timeline of kEndOfRecovery.
  uint64_t value = 0;
  /// Includes the header.
  size_t size = kEmptyRecordBytes;
};

/// The position after a record, and the state of a server that has applied the log up to there.
struct WalPosition {
  Lsn lsn;
  Lsn previous_record_lsn;
  TimelineId timeline = 1;
  uint64_t last_row = 0;
};

/// The content of pg_wal, in PostgreSQL's format.
struct WalDirectory {
  /// Returns the history of `timeline`. Requires its file, unless it is 1.
  ClusterMetadata get_history(TimelineId timeline) const;
  /// As findNewestTimeLine.
  TimelineId find_newest_timeline(TimelineId timeline) const;

  void write_bytes(TimelineId timeline, Lsn lsn, std::string_view bytes);
  /// Returns nullopt without that file. The range lies within one segment.
  std::optional<std::string> read_bytes(TimelineId timeline, Lsn lsn, size_t size) const;
  /// As XLogFileReadAnyTLI: returns the newest timeline in `history` with a file for `lsn`, or 0.
  TimelineId find_file_timeline(const ClusterMetadata& history, Lsn lsn) const;

  /// Both advance lsn and previous_record_lsn of `position`, if there is a valid record.
  void write_record(WalPosition& position, const WalRecord& record);
  std::optional<WalRecord> read_record(const ClusterMetadata& history, WalPosition& position) const;

  /// By the segment's start, then its timeline. Zeros follow the content.
  std::map<std::pair<Lsn, TimelineId>, std::string> segments;
  std::map<TimelineId, std::string> history_files;
};

}  // namespace walwitness::simulation
