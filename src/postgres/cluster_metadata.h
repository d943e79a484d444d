#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness::postgres {

/// PostgreSQL's timeline ID. It is not a term: two nodes can choose the same ID.
using TimelineId = uint32_t;

/// Formats an LSN as PostgreSQL does, for example "0/C04B78".
std::string format_lsn(Lsn lsn);
Result<Lsn> parse_lsn(std::string_view text);
/// Parses an unsigned decimal number. `name` identifies the value in the error message.
Result<uint64_t> parse_unsigned(std::string_view name, std::string_view text);
Result<TimelineId> parse_timeline_id(std::string_view text);
/// Parses the result of SHOW for a size, such as "16MB". The units are powers of 1024.
Result<uint64_t> parse_size_setting(std::string_view name, std::string_view text);

/// One line of a history file: an ancestor timeline, and the position at which it ended.
struct TimelineEnd {
  TimelineId timeline = 0;
  Lsn end_lsn;
  bool operator==(const TimelineEnd&) const = default;
};

/// Returns the ancestors of `timeline`, oldest first, from the content of its history file.
Result<std::vector<TimelineEnd>> parse_timeline_history(TimelineId timeline,
                                                        std::string_view content);

/// A witness keeps the history files of this many timelines. Each file lists all its ancestors.
inline constexpr TimelineId kMaxHistoryFileCount = 100;

/// What a witness borrows from the primary, so that standbys can connect while the primary is down.
/// Its encoding is the stream's adapter metadata.
struct ClusterMetadata {
  SystemId system_id;
  /// wal_segment_size and wal_block_size.
  uint64_t segment_bytes = 0;
  uint32_t page_bytes = 0;
  /// The text of server_version, such as "15.18 (Debian 15.18-0+deb12u1)".
  std::string server_version;
  std::string data_directory_mode;
  /// The timeline of the newest log.
  TimelineId timeline = 0;
  /// The content of history files, byte for byte. Contains `timeline` unless that is 1.
  std::map<TimelineId, std::string> history_files;
  bool operator==(const ClusterMetadata&) const = default;
};

Status validate_metadata(const ClusterMetadata& metadata);
/// Compresses only what would not fit the adapter metadata.
std::string encode_metadata(const ClusterMetadata& metadata);
/// The result satisfies validate_metadata.
Result<ClusterMetadata> decode_metadata(std::string_view encoded);
/// Returns false if the metadata might not fit the adapter metadata after a few more promotions.
bool has_space_for_promotions(std::string_view encoded);

// The functions below require metadata that satisfies validate_metadata.

/// Returns the ancestors of metadata.timeline, oldest first.
std::vector<TimelineEnd> get_ancestors(const ClusterMetadata& metadata);

/// Returns true if `timeline` wrote none of the log: it is no ancestor, or an empty one.
bool is_skipped_timeline(const ClusterMetadata& metadata, TimelineId timeline);

/// Returns the history file of each ID that is skipped at `fork_lsn`. An archive can refuse a
/// second content, so the result is the same for the metadata before that promotion and after any
/// later one.
std::string make_skipped_history_file(const ClusterMetadata& metadata, Lsn fork_lsn);

/// Returns the content of the history file of a `timeline` from 2 to metadata.timeline. A file that
/// `metadata` lacks is derived from the newest one, so a timeline that is no ancestor appears
/// empty.
std::string get_history_file(const ClusterMetadata& metadata, TimelineId timeline);

/// Returns a history file of `timeline` that also lists each skipped ID, as an empty ancestor.
/// The file of a skipped ID is that of get_history_file.
std::string make_gapless_history_file(const ClusterMetadata& metadata, TimelineId timeline);

/// The part of the log that one timeline wrote.
struct TimelineRange {
  TimelineId timeline = 0;
  Lsn begin_lsn;
  /// kMaxLsn for the current timeline.
  Lsn end_lsn;
  /// 0 for the current timeline.
  TimelineId next_timeline = 0;
};

/// Returns nullopt unless `timeline` is metadata.timeline or one of its ancestors.
std::optional<TimelineRange> find_timeline(const ClusterMetadata& metadata, TimelineId timeline);
/// Returns the timeline that wrote the byte at `lsn`.
TimelineRange get_timeline_at(const ClusterMetadata& metadata, Lsn lsn);
/// Returns the first LSN that the two histories assign to different timelines, or kMaxLsn.
Lsn find_timeline_divergence(const ClusterMetadata& left, const ClusterMetadata& right);

inline Lsn get_segment_start(Lsn lsn, uint64_t segment_bytes) {
  return Lsn{lsn.value - lsn.value % segment_bytes};
}
/// Returns the name of the WAL file that contains `lsn`, such as "000000010000000000000003".
std::string get_segment_file_name(TimelineId timeline, Lsn lsn, uint64_t segment_bytes);
std::string get_history_file_name(TimelineId timeline);

}  // namespace walwitness::postgres
