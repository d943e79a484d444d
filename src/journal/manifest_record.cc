#include "journal/manifest_record.h"

#include <utility>

#include "base/codec.h"

namespace walwitness::journal {
namespace {

/// Bounds the encoded size of the fixed-size fields of a JournalRecord or a LogRecord.
constexpr uint64_t kFixedFieldBytes = 72;
constexpr size_t kMinPartExtentCount = 256;

template <typename T>
void write_array(const std::vector<T>& elements, std::string& output) {
  const std::string_view content = view_array_as_bytes<T>(elements);
  Encoder(output).write(static_cast<uint32_t>(content.size()));
  output += content;
}

template <typename T>
bool read_array(Decoder& decoder, std::vector<T>& elements) {
  std::string content;
  if (!decoder.read(content)) return false;
  elements = load_array<T>(content);
  return content.size() % sizeof(T) == 0;
}

bool is_valid(const JournalRecord& journal) {
  return journal.segment_bytes >= kMinSegmentBytes && journal.segment_bytes <= kMaxSegmentBytes &&
         journal.segment_bytes % kBlockBytes == 0 &&
         std::ranges::all_of(journal.active_segment_ids,
                             [](SegmentId id) { return id < kMaxSegmentCount; });
}

bool is_valid(const SegmentRecord& segment, uint64_t segment_bytes) {
  return segment.id < kMaxSegmentCount && segment.state <= SegmentState::kClosed &&
         segment.data_bytes % kBlockBytes == 0 && segment.written_bytes % kBlockBytes == 0 &&
         uint64_t{segment.data_bytes} + segment.index_bytes <= segment_bytes;
}

bool is_valid(const LogRecord& log) {
  return log.marks.start_lsn <= log.flush_lsn && log.marks.record_end_lsn <= log.flush_lsn &&
         std::ranges::all_of(log.extents, [](const Extent& extent) {
           return extent.size > 0 && extent.size <= kMaxLsn - extent.begin_lsn &&
                  (extent.segment_id < kMaxSegmentCount || extent.segment_id == kNoSegment);
         });
}

}  // namespace

uint64_t estimate_encoded_bytes(const ManifestRecord& record) {
  uint64_t size = kFixedFieldBytes + record.journal.active_segment_ids.size() * sizeof(SegmentId) +
                  record.journal.uncertain_log_ids.size() * sizeof(LogId) +
                  record.segments.size() * sizeof(SegmentRecord);
  for (const LogRecord& log : record.logs) {
    size += kFixedFieldBytes + log.extents.size() * sizeof(Extent);
    if (log.metadata) size += log.metadata->value.size() + log.metadata->partial_value.size();
  }
  return size;
}

void encode_manifest_record(const ManifestRecord& record, std::string& output) {
  Encoder encoder(output);
  encoder.write(record.journal);
  write_array(record.segments, output);
  encoder.write(static_cast<uint32_t>(record.logs.size()));
  for (const LogRecord& log : record.logs) {
    encoder.write(log);
    write_array(log.extents, output);
  }
}

std::optional<ManifestRecord> decode_manifest_record(
    std::string_view input, const std::function<void(ManifestRecord)>& on_part) {
  ManifestRecord record;
  Decoder decoder(input);
  uint32_t log_count = 0;
  if (!decoder.read(record.journal) || !is_valid(record.journal) ||
      !read_array(decoder, record.segments) || !decoder.read(log_count)) {
    return std::nullopt;
  }
  for (const SegmentRecord& segment : record.segments) {
    if (!is_valid(segment, record.journal.segment_bytes)) return std::nullopt;
  }
  for (uint32_t index = 0; index < log_count; ++index) {
    LogRecord& log = record.logs.emplace_back();
    if (!decoder.read(log) || !read_array(decoder, log.extents) || !is_valid(log)) {
      return std::nullopt;
    }
    if (on_part && log.extents.size() >= kMinPartExtentCount) {
      on_part(std::exchange(record, {.journal = record.journal}));
    }
  }
  return record;
}

}  // namespace walwitness::journal
