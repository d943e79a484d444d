#pragma once

#include "journal/block_reader.h"
#include "journal/manifest_record.h"
#include "journal/segment_index.h"

namespace walwitness::journal {

struct ScannedEntry {
  Entry entry;
  uint32_t payload_offset = 0;
  bool is_payload_intact = false;
  /// The payload, if the entry is a metadata part.
  std::string metadata_part;
};

/// A batch whose header is intact.
struct ScannedBatch {
  BatchHeader header;
  bool has_intact_entries = false;
  std::vector<ScannedEntry> entries;

  bool is_intact() const;
  uint64_t get_end_offset() const { return header.offset + header.get_batch_bytes(); }
  /// Adds the intact payloads of log bytes.
  void add_to_index(SegmentIndex& index) const;
};

using BatchVisitor = std::function<void(ScannedBatch batch)>;

/// Visits the batches of `segment` below `end_offset`. After a damaged header, tries each following
/// block, but at most kSearchBytes beyond both the last batch and segment.data_bytes. Blocks.
Result<UnreadableBlocks> scan_segment(File& file, const SegmentRecord& segment, uint64_t end_offset,
                                      const BatchVisitor& visit);
inline constexpr uint64_t kSearchBytes = 2 * kMaxBatchBytes;

/// Returns the index that ends a closed segment, or nullopt if it is missing or damaged. Blocks.
Result<std::optional<SegmentIndex>> read_index(File& file, const SegmentRecord& segment);

/// Reads the index of a closed segment, or rebuilds it from the batches. Blocks.
/// A rebuilt index can be partial.
Result<SegmentIndex> load_index(File& file, const SegmentRecord& segment);

}  // namespace walwitness::journal
