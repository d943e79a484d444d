#include "postgres/cluster_metadata.h"

#include <zlib.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "base/check.h"
#include "base/codec.h"
#include "protocol/position_format.h"
#include "witness/adapter.h"

namespace walwitness::postgres {
namespace {

constexpr uint8_t kMetadataVersion = 1;
constexpr uint8_t kCompressedVersion = 2;
constexpr uint32_t kMaxUncompressedBytes = kMiB;
constexpr size_t kMaxQuotedBytes = 64;
/// Bounds the memory of the expanded history files.
constexpr uint64_t kMaxTotalHistoryBytes = 64 * kMiB;

/// A history file repeats its parent's, so each is stored as a change to the preceding one.
struct StoredHistoryFile {
  TimelineId timeline = 0;
  uint32_t shared_prefix_bytes = 0;
  std::string suffix;
  WALWITNESS_FIELDS(timeline, shared_prefix_bytes, suffix)
};

struct StoredMetadata {
  uint8_t version = 0;
  SystemId system_id;
  uint64_t segment_bytes = 0;
  uint32_t page_bytes = 0;
  std::string server_version;
  std::string data_directory_mode;
  TimelineId timeline = 0;
  std::vector<StoredHistoryFile> history_files;
  WALWITNESS_FIELDS(version, system_id, segment_bytes, page_bytes, server_version,
                    data_directory_mode, timeline, history_files)
};

/// Holds an encoded StoredMetadata.
struct CompressedMetadata {
  uint8_t version = 0;
  uint32_t uncompressed_bytes = 0;
  std::string zlib_data;
  WALWITNESS_FIELDS(version, uncompressed_bytes, zlib_data)
};

bool is_compressed(std::string_view encoded) {
  return encoded.size() > sizeof(uint32_t) && encoded[sizeof(uint32_t)] == kCompressedVersion;
}

std::string compress_metadata(const std::string& plain) {
  uLongf size = compressBound(plain.size());
  std::string data(size, '\0');
  CHECK(compress(reinterpret_cast<Bytef*>(data.data()), &size,
                 reinterpret_cast<const Bytef*>(plain.data()), plain.size()) == Z_OK,
        "cannot compress metadata of size={}", plain.size());
  return encode_struct(CompressedMetadata{kCompressedVersion, static_cast<uint32_t>(plain.size()),
                                          data.substr(0, size)});
}

Result<StoredMetadata> decode_stored_metadata(std::string_view encoded) {
  if (!is_compressed(encoded)) return decode_struct<StoredMetadata>(encoded);
  ASSIGN_OR_RETURN(const auto compressed, decode_struct<CompressedMetadata>(encoded));
  std::string plain(std::min(compressed.uncompressed_bytes, kMaxUncompressedBytes), '\0');
  uLongf size = plain.size();
  if (uncompress(reinterpret_cast<Bytef*>(plain.data()), &size,
                 reinterpret_cast<const Bytef*>(compressed.zlib_data.data()),
                 compressed.zlib_data.size()) != Z_OK) {
    return make_error(ErrorCode::kProtocolError,
                      "the compressed PostgreSQL metadata is invalid, or exceeds {} bytes",
                      kMaxUncompressedBytes);
  }
  return decode_struct<StoredMetadata>(plain);
}

template <typename Integer>
std::optional<Integer> parse_integer(std::string_view text, int base) {
  Integer value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

/// Removes and returns the next word of `line`.
std::string_view take_word(std::string_view& line) {
  constexpr std::string_view kSpaces = " \t\r";
  line.remove_prefix(std::min(line.find_first_not_of(kSpaces), line.size()));
  const std::string_view word = line.substr(0, line.find_first_of(kSpaces));
  line.remove_prefix(word.size());
  return word;
}

std::vector<TimelineRange> get_timeline_ranges(const ClusterMetadata& metadata) {
  std::vector<TimelineRange> ranges;
  std::vector<TimelineEnd> ends = get_ancestors(metadata);
  ends.push_back({metadata.timeline, kMaxLsn});
  Lsn begin_lsn;
  for (const TimelineEnd& end : ends) {
    if (!ranges.empty()) ranges.back().next_timeline = end.timeline;
    ranges.push_back({end.timeline, begin_lsn, end.end_lsn, 0});
    begin_lsn = end.end_lsn;
  }
  return ranges;
}

/// Nodes with the same log can differ in the empty ancestors that their history files list.
std::vector<TimelineRange> get_nonempty_ranges(const ClusterMetadata& metadata) {
  std::vector<TimelineRange> ranges = get_timeline_ranges(metadata);
  std::erase_if(ranges, [](const auto& range) { return range.begin_lsn == range.end_lsn; });
  return ranges;
}

/// Returns the line that a promotion writes. Patroni ignores a line without the third column.
std::string format_history_line(TimelineId timeline, Lsn end_lsn) {
  return fmt::format("{}\t{}\tno recovery target specified\n", timeline, format_lsn(end_lsn));
}

/// Returns the lines of the newest history file that list the timelines below `timeline`.
std::string get_history_prefix(const ClusterMetadata& metadata, TimelineId timeline) {
  if (metadata.timeline == 1) return "";
  const std::string& newest = metadata.history_files.at(metadata.timeline);
  size_t prefix_bytes = 0;
  for (size_t offset = 0; offset < newest.size();) {
    std::string_view line = std::string_view(newest).substr(offset);
    line = line.substr(0, line.find('\n'));
    offset += line.size() + 1;
    if (parse_timeline_id(take_word(line)).value_or(timeline) < timeline) prefix_bytes = offset;
  }
  return newest.substr(0, prefix_bytes);
}

}  // namespace

std::string format_lsn(Lsn lsn) {
  return format_position(DatabaseKind::kPostgres, lsn);
}

Result<Lsn> parse_lsn(std::string_view text) {
  if (const size_t slash = text.find('/'); slash != std::string_view::npos) {
    const auto high = parse_integer<uint32_t>(text.substr(0, slash), 16);
    const auto low = parse_integer<uint32_t>(text.substr(slash + 1), 16);
    if (high && low) return Lsn{uint64_t{*high} << 32 | *low};
  }
  return make_error(ErrorCode::kProtocolError, "'{}' is not an LSN such as 0/C04B78",
                    text.substr(0, kMaxQuotedBytes));
}

Result<uint64_t> parse_unsigned(std::string_view name, std::string_view text) {
  if (const auto value = parse_integer<uint64_t>(text, 10)) return *value;
  return make_error(ErrorCode::kProtocolError, "{}='{}' is not an unsigned number", name,
                    text.substr(0, kMaxQuotedBytes));
}

Result<TimelineId> parse_timeline_id(std::string_view text) {
  if (const auto value = parse_integer<TimelineId>(text, 10); value && *value > 0) return *value;
  return make_error(ErrorCode::kProtocolError, "'{}' is not a timeline ID",
                    text.substr(0, kMaxQuotedBytes));
}

Result<uint64_t> parse_size_setting(std::string_view name, std::string_view text) {
  constexpr std::pair<std::string_view, uint64_t> kUnits[] = {
      {"", 1}, {"B", 1}, {"kB", kKiB}, {"MB", kMiB}, {"GB", kGiB}};
  const size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  const auto number = parse_integer<uint32_t>(text.substr(0, digit_count), 10);
  for (const auto& [unit, factor] : kUnits) {
    if (number && text.substr(digit_count) == unit) return *number * factor;
  }
  return make_error(ErrorCode::kProtocolError, "{}='{}' is not a size such as 16MB", name,
                    text.substr(0, kMaxQuotedBytes));
}

Result<std::vector<TimelineEnd>> parse_timeline_history(TimelineId timeline,
                                                        std::string_view content) {
  std::vector<TimelineEnd> ancestors;
  for (size_t line_number = 1; !content.empty(); ++line_number) {
    std::string_view line = content.substr(0, content.find('\n'));
    content.remove_prefix(std::min(line.size() + 1, content.size()));
    const std::string_view first_word = take_word(line);
    if (first_word.empty() || first_word.starts_with('#')) continue;
    const Result<TimelineId> ancestor = parse_timeline_id(first_word);
    const Result<Lsn> end_lsn = parse_lsn(take_word(line));
    const TimelineId previous = ancestors.empty() ? 0 : ancestors.back().timeline;
    if (!ancestor || !end_lsn || *ancestor <= previous || *ancestor >= timeline ||
        *end_lsn == kMaxLsn) {
      return make_error(ErrorCode::kProtocolError,
                        "line {} of {} must name a timeline between {} and {} and an LSN",
                        line_number, get_history_file_name(timeline), previous, timeline);
    }
    ancestors.push_back({*ancestor, *end_lsn});
  }
  // PostgreSQL lists its recovery target as the parent even if the recovery ended before that
  // timeline began. Every ancestor then ends at the fork at the latest.
  Lsn fork_lsn = kMaxLsn;
  for (auto ancestor = ancestors.rbegin(); ancestor != ancestors.rend(); ++ancestor) {
    fork_lsn = ancestor->end_lsn = std::min(ancestor->end_lsn, fork_lsn);
  }
  return ancestors;
}

Status validate_metadata(const ClusterMetadata& metadata) {
  const auto is_power_of_two_in = [](uint64_t value, uint64_t minimum, uint64_t maximum) {
    return std::has_single_bit(value) && value >= minimum && value <= maximum;
  };
  if (!is_power_of_two_in(metadata.segment_bytes, kMiB, kGiB) ||
      !is_power_of_two_in(metadata.page_bytes, kKiB, 64 * kKiB)) {
    return make_error(ErrorCode::kProtocolError,
                      "wal_segment_size={} must be a power of two from 1MB to 1GB, and "
                      "wal_block_size={} one from 1kB to 64kB",
                      metadata.segment_bytes, metadata.page_bytes);
  }
  if ((metadata.server_version + metadata.data_directory_mode).find('\0') != std::string::npos) {
    return make_error(ErrorCode::kProtocolError,
                      "server_version or data_directory_mode contains a NUL byte");
  }
  if (metadata.timeline == 1) return {};
  const auto file = metadata.history_files.find(metadata.timeline);
  if (metadata.timeline == 0 || file == metadata.history_files.end()) {
    return make_error(ErrorCode::kProtocolError, "timeline {} has no history file",
                      metadata.timeline);
  }
  RETURN_IF_ERROR(parse_timeline_history(metadata.timeline, file->second));
  return {};
}

std::string encode_metadata(const ClusterMetadata& metadata) {
  StoredMetadata stored{kMetadataVersion,        metadata.system_id,
                        metadata.segment_bytes,  metadata.page_bytes,
                        metadata.server_version, metadata.data_directory_mode,
                        metadata.timeline,       {}};
  std::string_view previous;
  for (const auto& [timeline, content] : metadata.history_files) {
    const auto prefix_bytes =
        static_cast<uint32_t>(std::ranges::mismatch(content, previous).in1 - content.begin());
    stored.history_files.push_back({timeline, prefix_bytes, content.substr(prefix_bytes)});
    previous = content;
  }
  const std::string plain = encode_struct(stored);
  return plain.size() <= AdapterStream::kMaxAdapterMetadataBytes ? plain : compress_metadata(plain);
}

bool has_space_for_promotions(std::string_view encoded) {
  return !is_compressed(encoded) ||
         encoded.size() + kKiB <= AdapterStream::kMaxAdapterMetadataBytes;
}

Result<ClusterMetadata> decode_metadata(std::string_view encoded) {
  ASSIGN_OR_RETURN(const StoredMetadata stored, decode_stored_metadata(encoded));
  if (stored.version != kMetadataVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "the PostgreSQL metadata has version={}, but this program reads version={}",
                      stored.version, kMetadataVersion);
  }
  ClusterMetadata metadata{stored.system_id,
                           stored.segment_bytes,
                           stored.page_bytes,
                           stored.server_version,
                           stored.data_directory_mode,
                           stored.timeline,
                           {}};
  std::string content;
  uint64_t total_bytes = 0;
  for (const StoredHistoryFile& file : stored.history_files) {
    total_bytes += file.shared_prefix_bytes + file.suffix.size();
    if (file.shared_prefix_bytes > content.size() || total_bytes > kMaxTotalHistoryBytes) {
      return make_error(ErrorCode::kProtocolError, "the stored history of timeline {} is invalid",
                        file.timeline);
    }
    content.resize(file.shared_prefix_bytes);
    content += file.suffix;
    metadata.history_files[file.timeline] = content;
  }
  RETURN_IF_ERROR(validate_metadata(metadata));
  return metadata;
}

std::vector<TimelineEnd> get_ancestors(const ClusterMetadata& metadata) {
  if (metadata.timeline == 1) return {};
  auto ancestors =
      parse_timeline_history(metadata.timeline, metadata.history_files.at(metadata.timeline));
  CHECK(ancestors.has_value(), "metadata was not validated: {}", ancestors.error());
  return std::move(*ancestors);
}

bool is_skipped_timeline(const ClusterMetadata& metadata, TimelineId timeline) {
  return std::ranges::count(get_nonempty_ranges(metadata), timeline, &TimelineRange::timeline) == 0;
}

std::string make_skipped_history_file(const ClusterMetadata& metadata, Lsn fork_lsn) {
  const TimelineId parent = get_timeline_at(metadata, Lsn{fork_lsn.value - 1}).timeline;
  const std::string prefix = get_history_prefix(metadata, parent);
  return (prefix.empty() ? "" : prefix + "\n") + format_history_line(parent, fork_lsn);
}

std::string get_history_file(const ClusterMetadata& metadata, TimelineId timeline) {
  const auto file = metadata.history_files.find(timeline);
  if (file != metadata.history_files.end()) return file->second;
  const std::vector<TimelineRange> ranges = get_nonempty_ranges(metadata);
  const auto next = std::ranges::lower_bound(ranges, timeline, {}, &TimelineRange::timeline);
  return next != ranges.end() && next->timeline > timeline
             ? make_skipped_history_file(metadata, next->begin_lsn)
             : get_history_prefix(metadata, timeline);
}

std::string make_gapless_history_file(const ClusterMetadata& metadata, TimelineId timeline) {
  if (is_skipped_timeline(metadata, timeline)) return get_history_file(metadata, timeline);
  std::string content;
  const std::vector<TimelineEnd> ancestors = get_ancestors(metadata);
  for (size_t index = 0; index < ancestors.size(); ++index) {
    const TimelineId next_id =
        index + 1 < ancestors.size() ? ancestors[index + 1].timeline : metadata.timeline;
    for (TimelineId id = ancestors[index].timeline; id < std::min(next_id, timeline); ++id) {
      content += format_history_line(id, ancestors[index].end_lsn);
    }
  }
  return content;
}

std::optional<TimelineRange> find_timeline(const ClusterMetadata& metadata, TimelineId timeline) {
  const std::vector<TimelineRange> ranges = get_timeline_ranges(metadata);
  const auto range = std::ranges::find(ranges, timeline, &TimelineRange::timeline);
  return range == ranges.end() ? std::nullopt : std::optional(*range);
}

TimelineRange get_timeline_at(const ClusterMetadata& metadata, Lsn lsn) {
  const std::vector<TimelineRange> ranges = get_timeline_ranges(metadata);
  const auto range = std::ranges::upper_bound(ranges, lsn, {}, &TimelineRange::end_lsn);
  return range == ranges.end() ? ranges.back() : *range;
}

Lsn find_timeline_divergence(const ClusterMetadata& left, const ClusterMetadata& right) {
  const std::vector<TimelineRange> left_ranges = get_nonempty_ranges(left);
  const std::vector<TimelineRange> right_ranges = get_nonempty_ranges(right);
  for (size_t index = 0; index < std::min(left_ranges.size(), right_ranges.size()); ++index) {
    const TimelineRange& left_range = left_ranges[index];
    const TimelineRange& right_range = right_ranges[index];
    if (left_range.timeline != right_range.timeline) return left_range.begin_lsn;
    if (left_range.end_lsn != right_range.end_lsn) {
      return std::min(left_range.end_lsn, right_range.end_lsn);
    }
  }
  return kMaxLsn;
}

std::string get_segment_file_name(TimelineId timeline, Lsn lsn, uint64_t segment_bytes) {
  return fmt::format("{:08X}{:08X}{:08X}", timeline, lsn.value >> 32,
                     static_cast<uint32_t>(lsn.value) / segment_bytes);
}

std::string get_history_file_name(TimelineId timeline) {
  return fmt::format("{:08X}.history", timeline);
}

}  // namespace walwitness::postgres
