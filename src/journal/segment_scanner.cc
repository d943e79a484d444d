#include "journal/segment_scanner.h"

#include "base/check.h"
#include "base/checksum.h"
#include "base/logging.h"
#include "journal/block_reader.h"

namespace walwitness::journal {
namespace {

ScannedBatch verify_batch(const BatchHeader& header, std::string_view content) {
  ScannedBatch batch{.header = header};
  const std::optional<std::vector<Entry>> entries = parse_entries(header, content);
  if (!entries) return batch;
  batch.has_intact_entries = true;
  uint32_t position = sizeof(BatchHeader);
  for (const Entry& entry : *entries) {
    const std::string_view payload = content.substr(position, entry.get_stored_bytes());
    batch.entries.push_back(
        {entry, header.offset + position, compute_checksum(payload) == entry.payload_checksum,
         std::string(entry.type == EntryType::kMetadataPart ? payload : std::string_view())});
    position += entry.get_stored_bytes();
  }
  return batch;
}

}  // namespace

bool ScannedBatch::is_intact() const {
  return has_intact_entries && std::ranges::all_of(entries, &ScannedEntry::is_payload_intact);
}

void ScannedBatch::add_to_index(SegmentIndex& index) const {
  for (const ScannedEntry& scanned : entries) {
    if (scanned.entry.has_log_bytes() && scanned.is_payload_intact) {
      index.add_entry(scanned.entry, scanned.payload_offset);
    }
  }
}

Result<UnreadableBlocks> scan_segment(File& file, const SegmentRecord& segment, uint64_t end_offset,
                                      const BatchVisitor& visit) {
  BlockReader reader(file, std::min(align_up(end_offset), 4 * kMiB));
  uint64_t known_offset = segment.data_bytes;
  for (uint64_t offset = 0; offset < std::min(end_offset, known_offset + kSearchBytes);) {
    ASSIGN_OR_RETURN(const std::string_view block, reader.read(offset, kBlockBytes));
    if (block.empty()) break;
    const auto header = parse_batch_header(block, segment.generation, offset);
    if (!header || offset + header->get_batch_bytes() > end_offset) {
      offset += kBlockBytes;
      continue;
    }
    ASSIGN_OR_RETURN(const std::string_view content,
                     reader.read(offset, header->get_batch_bytes()));
    visit(verify_batch(*header, content));
    offset += header->get_batch_bytes();
    known_offset = std::max(known_offset, offset);
  }
  return reader.get_unreadable_blocks();
}

Result<std::optional<SegmentIndex>> read_index(File& file, const SegmentRecord& segment) {
  if (segment.index_bytes == 0) return std::nullopt;
  BlockReader reader(file, 0);
  ASSIGN_OR_RETURN(const std::string_view encoded,
                   reader.read(segment.data_bytes, segment.index_bytes));
  if (compute_checksum(encoded) != segment.index_checksum) return std::nullopt;
  return SegmentIndex::parse(encoded, segment.data_bytes);
}

Result<SegmentIndex> load_index(File& file, const SegmentRecord& segment) {
  ASSIGN_OR_RETURN(std::optional<SegmentIndex> stored_index, read_index(file, segment));
  if (stored_index) return std::move(*stored_index);
  if (segment.index_bytes != 0) {
    log_warning("journal: the index of segment {} is damaged; rebuilding it", segment.id);
  }
  SegmentIndex index;
  ASSIGN_OR_RETURN(const UnreadableBlocks unreadable,
                   scan_segment(file, segment, segment.data_bytes,
                                [&](const ScannedBatch& batch) { batch.add_to_index(index); }));
  index.is_partial = unreadable.overlaps(0, segment.data_bytes);
  return index;
}

}  // namespace walwitness::journal
