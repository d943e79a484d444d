#include "tests/simulation/postgres/wal_directory.h"

#include <cstring>

#include "base/codec.h"
#include "postgres/wal_format.h"

namespace walwitness::simulation {
namespace {

using postgres::PageHeader;
using postgres::SegmentHeader;
using postgres::WalRecordHeader;

constexpr uint16_t kPageMagic = 0xD110;

template <typename T>
std::string encode_raw(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// `remaining_bytes` is the rest of a record that began on an earlier page.
std::string encode_page_header(Lsn lsn, TimelineId timeline, size_t remaining_bytes) {
  const bool is_long = lsn == get_segment_lsn(lsn);
  const auto flags = static_cast<uint16_t>((remaining_bytes > 0 ? postgres::kContinuationFlag : 0) |
                                           (is_long ? postgres::kLongHeaderFlag : 0));
  return encode_raw(PageHeader{kPageMagic, flags, timeline, lsn,
                               static_cast<uint32_t>(remaining_bytes), 0}) +
         (is_long ? encode_raw(SegmentHeader{kPostgresSystemId, kWalSegmentBytes, kWalPageBytes})
                  : "");
}

size_t get_page_header_size(Lsn lsn) {
  if (lsn.value % kWalPageBytes != 0) return 0;
  return sizeof(PageHeader) + (lsn == get_segment_lsn(lsn) ? sizeof(SegmentHeader) : 0);
}

Lsn align_record_end(Lsn lsn, WalRecord::Kind kind) {
  return kind == WalRecord::Kind::kSwitch ? get_segment_lsn(lsn + (kWalSegmentBytes - 1))
                                          : Lsn{postgres::align_record_size(lsn.value)};
}

uint32_t compute_record_checksum(std::string_view record) {
  return postgres::finish_checksum(record.data(),
                                   compute_checksum(record.substr(kEmptyRecordBytes)));
}

}  // namespace

ClusterMetadata WalDirectory::get_history(TimelineId timeline) const {
  ClusterMetadata history{.timeline = timeline};
  if (timeline > 1) history.history_files[timeline] = history_files.at(timeline);
  return history;
}

TimelineId WalDirectory::find_newest_timeline(TimelineId timeline) const {
  while (history_files.contains(timeline + 1)) ++timeline;
  return timeline;
}

void WalDirectory::write_bytes(TimelineId timeline, Lsn lsn, std::string_view bytes) {
  while (!bytes.empty()) {
    const size_t offset = lsn - get_segment_lsn(lsn);
    const std::string_view part = bytes.substr(0, kWalSegmentBytes - offset);
    std::string& file = segments[{get_segment_lsn(lsn), timeline}];
    file.resize(std::max(file.size(), offset + part.size()));
    part.copy(file.data() + offset, part.size());
    bytes.remove_prefix(part.size());
    lsn += part.size();
  }
}

std::optional<std::string> WalDirectory::read_bytes(TimelineId timeline, Lsn lsn,
                                                    size_t size) const {
  const auto file = segments.find({get_segment_lsn(lsn), timeline});
  if (file == segments.end()) return std::nullopt;
  std::string bytes =
      file->second.substr(std::min(file->second.size(), lsn - get_segment_lsn(lsn)), size);
  bytes.resize(size);
  return bytes;
}

TimelineId WalDirectory::find_file_timeline(const ClusterMetadata& history, Lsn lsn) const {
  const Lsn segment_lsn = get_segment_lsn(lsn);
  for (auto file = std::make_reverse_iterator(segments.upper_bound({segment_lsn, UINT32_MAX}));
       file != segments.rend() && file->first.first == segment_lsn; ++file) {
    const auto range = postgres::find_timeline(history, file->first.second);
    if (range && get_segment_lsn(range->begin_lsn) <= segment_lsn) return range->timeline;
  }
  return 0;
}

void WalDirectory::write_record(WalPosition& position, const WalRecord& record) {
  Lsn& lsn = position.lsn;
  std::string bytes = encode_raw(
      WalRecordHeader{static_cast<uint32_t>(record.size), 0,
                      std::exchange(position.previous_record_lsn, lsn + get_page_header_size(lsn)),
                      static_cast<uint8_t>(record.kind), 0, 0, 0});
  while (bytes.size() < record.size) bytes += encode_raw(record.value);
  bytes.resize(record.size);
  bytes.replace(offsetof(WalRecordHeader, checksum), sizeof(uint32_t),
                encode_raw(compute_record_checksum(bytes)));
  for (size_t offset = 0; offset < bytes.size();) {
    std::string part;
    if (lsn.value % kWalPageBytes == 0) {
      part = encode_page_header(lsn, position.timeline, offset > 0 ? bytes.size() - offset : 0);
    }
    const size_t size =
        std::min(bytes.size() - offset, kWalPageBytes - lsn.value % kWalPageBytes - part.size());
    part.append(bytes, std::exchange(offset, offset + size), size);
    write_bytes(position.timeline, std::exchange(lsn, lsn + part.size()), part);
  }
  lsn = align_record_end(lsn, record.kind);
}

std::optional<WalRecord> WalDirectory::read_record(const ClusterMetadata& history,
                                                   WalPosition& position) const {
  Lsn lsn = position.lsn;
  std::string bytes;
  const auto read_up_to = [&](size_t size) {
    while (bytes.size() < size) {
      lsn += get_page_header_size(lsn);
      const size_t part_size =
          std::min(size - bytes.size(), kWalPageBytes - lsn.value % kWalPageBytes);
      const auto part = read_bytes(find_file_timeline(history, lsn), lsn, part_size);
      if (!part) return false;
      bytes += *part;
      lsn += part_size;
    }
    return true;
  };
  if (!read_up_to(kEmptyRecordBytes)) return std::nullopt;
  const auto header = load_unaligned<WalRecordHeader>(bytes.data());
  if (header.previous_record_lsn != position.previous_record_lsn ||
      header.record_bytes < kEmptyRecordBytes || !read_up_to(header.record_bytes) ||
      header.checksum != compute_record_checksum(bytes)) {
    return std::nullopt;
  }
  WalRecord record{static_cast<WalRecord::Kind>(header.info), 0, header.record_bytes};
  bytes.copy(reinterpret_cast<char*>(&record.value), sizeof record.value, kEmptyRecordBytes);
  position.previous_record_lsn = position.lsn + get_page_header_size(position.lsn);
  position.lsn = align_record_end(lsn, record.kind);
  return record;
}

}  // namespace walwitness::simulation
