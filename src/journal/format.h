#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "journal/journal.h"

/// The layout of segment files. See docs/disk-format.md.
namespace walwitness::journal {

inline constexpr uint32_t kFormatVersion = 3;
inline constexpr uint32_t kMinFormatVersion = 1;
/// Batches of version 1 become durable in sequence. Version 2 is read, but no longer written.
inline constexpr uint32_t kMaxBatchVersion = 2;
inline constexpr uint64_t kBlockBytes = Buffer::kAlignment;
/// The granularity of payload checksums.
inline constexpr uint64_t kMaxPayloadBytes = 64 * kKiB;
inline constexpr uint64_t kMaxBatchBytes = 8 * kMiB;
inline constexpr uint64_t kMinSegmentBytes = 32 * kKiB;
inline constexpr uint64_t kMaxSegmentBytes = kGiB;
inline constexpr uint32_t kMaxSegmentCount = 1 << 20;

using SegmentId = uint32_t;
inline constexpr SegmentId kNoSegment = UINT32_MAX;

constexpr uint64_t align_down(uint64_t size) {
  return size / kBlockBytes * kBlockBytes;
}
constexpr uint64_t align_up(uint64_t size) {
  return align_down(size + kBlockBytes - 1);
}

/// A half-open range of one log.
struct LogRange {
  LogId log_id;
  Lsn begin_lsn;
  Lsn end_lsn;
  friend auto operator<=>(const LogRange&, const LogRange&) = default;
};

/// A log's positions other than its end.
struct LogMarks {
  Lsn start_lsn;
  Lsn record_end_lsn;
  Lsn commit_lsn;
  friend bool operator==(const LogMarks&, const LogMarks&) = default;
};

inline LogPositions get_durable_positions(const LogMarks& marks, Lsn flush_lsn) {
  return {marks.start_lsn, marks.record_end_lsn, flush_lsn, flush_lsn, marks.commit_lsn};
}

enum class EntryType : uint16_t { kAppend, kTruncate, kReset, kMetadataPart, kRemove };

/// One mutation, or a part of one, in a batch.
struct Entry {
  /// The metadata parts written so far replace the log's metadata.
  static constexpr uint16_t kCommitsMetadata = 1;
  static constexpr uint32_t kWordBytes = 8;

  LogId log_id;
  /// The first appended byte, the new end of the log, or the offset of a metadata part.
  Lsn lsn;
  /// The log's marks after this entry.
  LogMarks marks;
  /// Before compression.
  uint32_t payload_bytes = 0;
  /// Of the stored bytes.
  uint32_t payload_checksum = 0;
  /// Number of the log's earlier entries that are not appends. After a lost batch, it shows whether
  /// the log lost only bytes.
  uint32_t control_count = 0;
  EntryType type = EntryType::kAppend;
  uint16_t flags : 1 = 0;
  /// If not 0, the payload is stored as the result of suppress_zeros, padded to this many words.
  uint16_t compressed_word_count : 14 = 0;
  /// encode_record_deltas has preceded suppress_zeros.
  uint16_t has_record_deltas : 1 = 0;

  uint32_t get_compressed_bytes() const { return compressed_word_count * kWordBytes; }
  uint32_t get_stored_bytes() const {
    return compressed_word_count > 0 ? get_compressed_bytes() : payload_bytes;
  }
  bool has_log_bytes() const { return type == EntryType::kAppend && payload_bytes > 0; }
  /// Returns the end of the log before the log bytes of this entry, if any, are added.
  Lsn get_begin_lsn(Lsn previous_end_lsn) const {
    return type == EntryType::kMetadataPart ? std::max(previous_end_lsn, marks.record_end_lsn)
                                            : lsn;
  }
};
static_assert(sizeof(Entry) == 56);

/// A batch is this header, the payloads, the entries, and zeros up to a block boundary.
struct BatchHeader {
  static constexpr uint32_t kMagic = 0x48435442;  // "BTCH"

  uint32_t checksum = 0;
  uint32_t magic = kMagic;
  uint32_t version = kMinFormatVersion;
  uint32_t offset = 0;
  /// Random for each use of a segment, so that neither stale bytes nor payloads parse as a header.
  uint64_t generation = 0;
  /// 0 in segments that compaction wrote.
  uint64_t sequence = 0;
  /// Every batch up to this sequence was durable before this one was submitted.
  uint64_t durable_sequence = 0;
  /// As stored.
  uint32_t payload_bytes = 0;
  uint32_t entry_count = 0;
  uint32_t entries_checksum = 0;
  uint32_t reserved = 0;

  uint64_t get_entries_offset() const { return sizeof(BatchHeader) + payload_bytes; }
  uint64_t get_batch_bytes() const {
    return align_up(get_entries_offset() + uint64_t{entry_count} * sizeof(Entry));
  }
};
static_assert(sizeof(BatchHeader) == 56);

/// Locates one payload of log bytes in a segment.
struct IndexEntry {
  LogId log_id;
  Lsn lsn;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
  /// 0 if the payload is not compressed.
  uint32_t compressed_bytes : 31 = 0;
  uint32_t has_record_deltas : 1 = 0;

  Lsn get_end_lsn() const { return lsn + size; }
  uint32_t get_stored_bytes() const { return compressed_bytes > 0 ? compressed_bytes : size; }
  uint64_t get_end_offset() const { return uint64_t{offset} + get_stored_bytes(); }
};
static_assert(sizeof(IndexEntry) == 32);

/// Segment space that an entry takes besides its payload.
inline constexpr uint64_t kEntryOverheadBytes = sizeof(Entry) + sizeof(IndexEntry);

/// Returns the checksum of a header whose first field holds that checksum.
uint32_t compute_header_checksum(std::string_view header);

/// Completes a batch whose payloads are already in `buffer`, and returns its blocks. Sets the size
/// and checksum fields of `header`.
Bytes finish_batch(const Buffer& buffer, BatchHeader& header, std::span<const Entry> entries,
                   uint64_t buffer_offset = 0);

/// Sets the checksum of `header`, and copies it to `target`.
void store_batch_header(BatchHeader& header, char* target);

/// Returns the header at the start of `block` if it is intact and belongs at this location.
/// Without `generation`, it may be from any use of the segment.
std::optional<BatchHeader> parse_batch_header(std::string_view block,
                                              std::optional<uint64_t> generation, uint64_t offset);
/// Returns the entries of `batch` if they are intact. Does not verify the payloads.
std::optional<std::vector<Entry>> parse_entries(const BatchHeader& header, std::string_view batch);

/// Returns the bytes that a batch at `offset` may take, counting kEntryOverheadBytes per entry, so
/// that the index still fits in the segment.
uint64_t compute_batch_capacity(uint64_t segment_bytes, uint64_t offset,
                                uint64_t index_entry_count);

/// Returns `data` in aligned memory, padded with zeros to a block boundary.
Bytes copy_to_blocks(std::string_view data);

template <typename T>
std::string_view view_array_as_bytes(std::span<const T> elements) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()};
}

/// Ignores a trailing partial element.
template <typename T>
std::vector<T> load_array(std::string_view data) {
  static_assert(std::has_unique_object_representations_v<T>);
  std::vector<T> elements(data.size() / sizeof(T));
  data.copy(reinterpret_cast<char*>(elements.data()), elements.size() * sizeof(T));
  return elements;
}

std::string get_segment_path(const std::string& directory, SegmentId segment_id);
Error make_write_error(const std::string& directory, SegmentId segment_id, uint64_t offset,
                       const Error& cause);
/// Returns nullopt if `name` is not the name of a segment file.
std::optional<SegmentId> parse_segment_name(std::string_view name);

}  // namespace walwitness::journal
