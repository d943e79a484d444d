#include "tests/journal_benchmark/generated_log.h"

#include "base/checksum.h"
#include "base/result_testing.h"
#include "journal/recovery.h"
#include "journal/simulated_journal_testing.h"

namespace walwitness::journal {
namespace {

/// A prime, so that no stride of logs, extents or segments repeats a payload.
constexpr size_t kDistinctPayloadCount = 1021;

size_t select_payload(size_t log_index, Lsn lsn) {
  return (lsn.value / GeneratedLog::kPayloadBytes * GeneratedLog::kExtentsPerSegment + log_index) %
         kDistinctPayloadCount;
}

}  // namespace

GeneratedLog::GeneratedLog(std::vector<LogId> log_ids, uint64_t segment_bytes, uint64_t total_bytes)
    : log_ids_(std::move(log_ids)),
      payloads_per_segment_(segment_bytes / (kPayloadBytes + kEntryOverheadBytes) /
                            kExtentsPerSegment * kExtentsPerSegment),
      segment_count_(total_bytes / kPayloadBytes / payloads_per_segment_ + 1),
      index_(payloads_per_segment_) {
  for (size_t index = 0; index < kDistinctPayloadCount; ++index) {
    payloads_.push_back(generate_bytes(index, Lsn{}, kPayloadBytes));
    payload_checksums_.push_back(compute_checksum(payloads_.back()));
  }
}

Lsn GeneratedLog::get_payload_lsn(uint64_t segment_index, uint64_t position) const {
  return Lsn{(segment_index * payloads_per_segment_ + position) / log_ids_.size() * kPayloadBytes};
}

std::string_view GeneratedLog::get_payload(size_t log_index, Lsn lsn) const {
  return payloads_[select_payload(log_index, lsn)];
}

std::string_view GeneratedLog::generate_index(uint64_t segment_index) {
  Lsn lsn = get_payload_lsn(segment_index, 0);
  for (uint32_t position = 0; position < payloads_per_segment_; lsn += kPayloadBytes) {
    for (size_t log_index = 0; log_index < log_ids_.size(); ++log_index, ++position) {
      index_[position] = {log_ids_[log_index], lsn, position * kPayloadBytes, kPayloadBytes,
                          payload_checksums_[select_payload(log_index, lsn)]};
    }
  }
  return view_array_as_bytes<IndexEntry>(index_);
}

void GeneratedLog::read_segment(uint64_t segment_index, uint64_t offset, std::span<char> target) {
  while (!target.empty() && offset / kPayloadBytes < payloads_per_segment_) {
    const uint64_t position = offset / kPayloadBytes;
    const size_t size =
        get_payload(position % log_ids_.size(), get_payload_lsn(segment_index, position))
            .copy(target.data(), target.size(), offset % kPayloadBytes);
    payload_read_bytes += size;
    offset += size;
    target = target.subspan(size);
  }
  if (target.empty()) return;
  ++index_read_count;
  const std::string_view index = generate_index(segment_index);
  offset = std::min(offset - uint64_t{payloads_per_segment_} * kPayloadBytes, index.size());
  std::ranges::fill(target.subspan(index.copy(target.data(), target.size(), offset)), 0);
}

void GeneratedLog::add_segment(uint64_t segment_index, SegmentId segment_id,
                               ManifestRecord& record) {
  const std::string_view index = generate_index(segment_index);
  const uint32_t data_bytes = payloads_per_segment_ * kPayloadBytes;
  record.segments.push_back({segment_id, SegmentState::kClosed, segment_index, data_bytes,
                             static_cast<uint32_t>(index.size()), compute_checksum(index),
                             data_bytes});
  const uint32_t extent_bytes = data_bytes / kExtentsPerSegment;
  const auto stride_bytes = static_cast<uint32_t>(extent_bytes * log_ids_.size());
  for (LogRecord& log : record.logs) {
    if (std::ranges::count(log_ids_, log.log_id) == 0) continue;
    for (uint32_t offset = 0; offset < data_bytes; offset += stride_bytes) {
      log.extents.push_back({get_payload_lsn(segment_index, offset / kPayloadBytes), extent_bytes,
                             segment_id, offset, offset + stride_bytes});
    }
    log.flush_lsn = log.marks.record_end_lsn = log.marks.commit_lsn =
        get_payload_lsn(segment_index + 1, 0);
  }
}

void GeneratedLog::add_to_journal(FileSystem& file_system, simulation::Disk& disk,
                                  const std::string& directory) {
  const auto manifest = get_value(Manifest::open(file_system, directory, false));
  const Catalog catalog =
      get_value(recover_journal(file_system, directory, *manifest, {}, true)).catalog;
  ManifestRecord record = catalog.create_snapshot();
  for (uint64_t segment_index = 0; segment_index < segment_count_; ++segment_index) {
    const auto segment_id = static_cast<SegmentId>(catalog.get_segments().size() + segment_index);
    add_segment(segment_index, segment_id, record);
    disk.put_file(get_segment_path(directory, segment_id),
                  {catalog.journal.segment_bytes,
                   std::bind_front(&GeneratedLog::read_segment, this, segment_index)});
    if (segment_index < segment_count_ * 9 / 10) continue;
    if (std::exchange(record.is_snapshot, false)) {
      const uint64_t file_bytes = align_up(Manifest::get_required_bytes(record) * 3 / 2);
      get_value(manifest->rewrite(record, 1, file_bytes));
    } else {
      CHECK(manifest->can_append(record), "the manifest is full at segment_id={}", segment_id);
      get_value(manifest->append(record));
    }
    record.segments.clear();
    std::erase_if(record.logs, [](const LogRecord& log) { return log.extents.empty(); });
    for (LogRecord& log : record.logs) {
      log.extents.clear();
      log.metadata.reset();
    }
  }
}

}  // namespace walwitness::journal
