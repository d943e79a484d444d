#include "journal/format.h"

#include <charconv>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace walwitness::journal {
namespace {

constexpr std::string_view kSegmentPrefix = "segment-";

std::string get_segment_name(SegmentId segment_id) {
  return fmt::format("{}{:07}", kSegmentPrefix, segment_id);
}

bool is_valid(const Entry& entry) {
  const bool may_have_payload =
      entry.type == EntryType::kAppend || entry.type == EntryType::kMetadataPart;
  return entry.type <= EntryType::kRemove && entry.payload_bytes <= kMaxLsn - entry.lsn &&
         entry.payload_bytes <= (may_have_payload ? kMaxPayloadBytes : 0) &&
         entry.get_compressed_bytes() <= (entry.has_log_bytes() ? entry.payload_bytes : 0);
}

}  // namespace

uint32_t compute_header_checksum(std::string_view header) {
  return compute_checksum(header.substr(sizeof(uint32_t)));
}

Bytes finish_batch(const Buffer& buffer, BatchHeader& header, std::span<const Entry> entries,
                   uint64_t buffer_offset) {
  const std::string_view table = view_array_as_bytes(entries);
  header.payload_bytes = 0;
  for (const Entry& entry : entries) header.payload_bytes += entry.get_stored_bytes();
  header.entry_count = static_cast<uint32_t>(entries.size());
  header.entries_checksum = compute_checksum(table);

  const uint64_t batch_bytes = header.get_batch_bytes();
  Bytes blocks = buffer.share(buffer_offset, batch_bytes);
  char* const target = buffer.data() + buffer_offset;
  store_batch_header(header, target);
  const uint64_t padding_offset = header.get_entries_offset() + table.size();
  table.copy(target + header.get_entries_offset(), table.size());
  std::memset(target + padding_offset, 0, batch_bytes - padding_offset);
  return blocks;
}

void store_batch_header(BatchHeader& header, char* target) {
  header.checksum = compute_header_checksum(view_as_bytes(header));
  std::memcpy(target, &header, sizeof header);
}

std::optional<BatchHeader> parse_batch_header(std::string_view block,
                                              std::optional<uint64_t> generation, uint64_t offset) {
  if (block.size() < sizeof(BatchHeader)) return std::nullopt;
  const auto header = load_unaligned<BatchHeader>(block.data());
  if (header.magic != BatchHeader::kMagic || header.version < kMinFormatVersion ||
      header.version > kMaxBatchVersion ||
      header.generation != generation.value_or(header.generation) || header.offset != offset ||
      header.checksum != compute_header_checksum(view_as_bytes(header)) ||
      header.get_batch_bytes() > kMaxBatchBytes) {
    return std::nullopt;
  }
  return header;
}

std::optional<std::vector<Entry>> parse_entries(const BatchHeader& header, std::string_view batch) {
  if (batch.size() < header.get_batch_bytes()) return std::nullopt;
  const std::string_view table =
      batch.substr(header.get_entries_offset(), header.entry_count * sizeof(Entry));
  if (compute_checksum(table) != header.entries_checksum) return std::nullopt;
  std::vector<Entry> entries = load_array<Entry>(table);
  uint64_t payload_bytes = 0;
  for (const Entry& entry : entries) {
    if (!is_valid(entry)) return std::nullopt;
    payload_bytes += entry.get_stored_bytes();
  }
  if (payload_bytes != header.payload_bytes) return std::nullopt;
  return entries;
}

uint64_t compute_batch_capacity(uint64_t segment_bytes, uint64_t offset,
                                uint64_t index_entry_count) {
  // The batch and the index are padded separately, which costs at most one more block.
  const uint64_t used_bytes =
      offset + align_up(index_entry_count * sizeof(IndexEntry)) + kBlockBytes;
  return segment_bytes - std::min(segment_bytes, used_bytes);
}

Bytes copy_to_blocks(std::string_view data) {
  const Buffer buffer(align_up(data.size()));
  data.copy(buffer.data(), data.size());
  std::fill(buffer.data() + data.size(), buffer.data() + buffer.size(), 0);
  return buffer.share(0, buffer.size());
}

std::string get_segment_path(const std::string& directory, SegmentId segment_id) {
  return fmt::format("{}/{}", directory, get_segment_name(segment_id));
}

Error make_write_error(const std::string& directory, SegmentId segment_id, uint64_t offset,
                       const Error& cause) {
  return {ErrorCode::kIoError, fmt::format("cannot write {} at offset={}: {}",
                                           get_segment_path(directory, segment_id), offset, cause)};
}

std::optional<SegmentId> parse_segment_name(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  SegmentId segment_id = kNoSegment;
  std::from_chars(name.data() + kSegmentPrefix.size(), name.data() + name.size(), segment_id);
  if (segment_id >= kMaxSegmentCount || name != get_segment_name(segment_id)) return std::nullopt;
  return segment_id;
}

}  // namespace walwitness::journal
