#include "tools/bench/wal_generator.h"

#include <cstring>
#include <span>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "io/local_files.h"

namespace walwitness::bench {
namespace {

using postgres::PageHeader;
using postgres::SegmentHeader;
using postgres::WalRecordHeader;

constexpr size_t kMaxSampleBytes = kGiB;
constexpr size_t kPrefetchBytes = 4 * kKiB;
constexpr size_t kCacheLineBytes = 64;

/// Removes the page headers from whole pages, up to the first page that is not the next one.
std::string join_pages(std::string_view content, const PageHeader& first_header) {
  std::string joined;
  for (Lsn lsn = first_header.page_lsn; content.size() >= WalGenerator::kPageBytes;
       lsn += WalGenerator::kPageBytes, content.remove_prefix(WalGenerator::kPageBytes)) {
    const auto header = load_unaligned<PageHeader>(content.data());
    if (header.page_lsn != lsn) break;
    const bool is_long = (header.flags & postgres::kLongHeaderFlag) != 0;
    joined += content.substr(0, WalGenerator::kPageBytes)
                  .substr(sizeof header + (is_long ? sizeof(SegmentHeader) : 0));
  }
  return joined;
}

}  // namespace

Result<WalSample> parse_wal_sample(std::string_view content) {
  if (content.size() < WalGenerator::kPageBytes ||
      load_unaligned<SegmentHeader>(&content[sizeof(PageHeader)]).page_bytes !=
          WalGenerator::kPageBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it does not start with a WAL segment of wal_block_size={}",
                      WalGenerator::kPageBytes);
  }
  const auto first_header = load_unaligned<PageHeader>(content.data());
  WalSample sample{.records = join_pages(content, first_header), .page_magic = first_header.magic};
  std::string& records = sample.records;
  records.erase(0, postgres::align_record_size(first_header.remaining_bytes));
  size_t offset = 0;
  while (offset + sizeof(WalRecordHeader) <= records.size()) {
    auto header = load_unaligned<WalRecordHeader>(&records[offset]);
    if (header.record_bytes < sizeof header || header.record_bytes > records.size() - offset ||
        header.is_segment_switch()) {
      break;
    }
    const uint32_t body_checksum = compute_checksum(
        std::string_view(records).substr(offset, header.record_bytes).substr(sizeof header));
    if (postgres::finish_checksum(&records[offset], body_checksum) != header.checksum) {
      return make_error(ErrorCode::kCorruption, "record_index={} has a wrong checksum",
                        sample.record_offsets.size());
    }
    header.checksum = body_checksum;
    std::memcpy(&records[offset], &header, sizeof header);
    sample.record_offsets.push_back(offset);
    offset += postgres::align_record_size(header.record_bytes);
  }
  if (offset == 0) return make_error(ErrorCode::kInvalidArgument, "it has no complete WAL record");
  records.resize(offset);
  sample.record_offsets.push_back(offset);
  return sample;
}

Result<WalSample> load_wal_sample(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string content, read_file(path, kMaxSampleBytes));
  Result<WalSample> sample = parse_wal_sample(content);
  if (sample) return sample;
  return make_error(sample.error().code, "cannot use {}: {}", path, sample.error().message);
}

WalGenerator::WalGenerator(const WalSample& sample, SystemId system_id)
    : sample_(sample),
      system_id_(system_id),
      record_index_(system_id.value % sample.get_record_count()) {}

void WalGenerator::generate_records(Lsn end_lsn, std::string& output) {
  do {
    if (end_lsn_.value % kPageBytes == 0) write_page_header(0, output);
    if (!write_whole_records(end_lsn, output)) write_split_record(output);
    if (record_index_ == sample_.get_record_count()) record_index_ = 0;
  } while (end_lsn_ < end_lsn);
}

void WalGenerator::link_record(char* header, Lsn record_lsn) {
  char* checksum_field = header + offsetof(WalRecordHeader, checksum);
  std::memcpy(header + offsetof(WalRecordHeader, previous_record_lsn), &previous_record_lsn_,
              sizeof(Lsn));
  const uint32_t checksum =
      postgres::finish_checksum(header, load_unaligned<uint32_t>(checksum_field));
  std::memcpy(checksum_field, &checksum, sizeof checksum);
  previous_record_lsn_ = record_lsn;
}

bool WalGenerator::write_whole_records(Lsn end_lsn, std::string& output) {
  const std::span offsets = std::span(sample_.record_offsets).subspan(record_index_);
  const uint64_t page_end_offset = offsets[0] + kPageBytes - end_lsn_.value % kPageBytes;
  const uint64_t target_offset = offsets[0] + (std::max(end_lsn, end_lsn_ + 1) - end_lsn_);
  size_t record_count = 0;
  while (record_count + 1 < offsets.size() && offsets[record_count] < target_offset &&
         offsets[record_count + 1] <= page_end_offset) {
    ++record_count;
  }
  const size_t byte_count = offsets[record_count] - offsets[0];
  output.append(sample_.records, offsets[0], byte_count);
  // The sample exceeds the cache, and the runs are too short for the hardware's prefetcher.
  const size_t prefetch_end =
      std::min(offsets[record_count] + kPrefetchBytes, sample_.records.size());
  for (size_t offset = offsets[0] + kPrefetchBytes; offset < prefetch_end;
       offset += kCacheLineBytes) {
    __builtin_prefetch(&sample_.records[offset]);
  }
  char* records = output.data() + output.size() - byte_count;
  for (const uint32_t offset : offsets.first(record_count)) {
    link_record(records + (offset - offsets[0]), end_lsn_ + (offset - offsets[0]));
  }
  record_index_ += record_count;
  end_lsn_ += byte_count;
  return record_count > 0;
}

void WalGenerator::write_split_record(std::string& output) {
  const char* record = &sample_.records[sample_.record_offsets[record_index_++]];
  auto header = load_unaligned<WalRecordHeader>(record);
  link_record(reinterpret_cast<char*>(&header), end_lsn_);
  const std::string_view body(record + sizeof header,
                              postgres::align_record_size(header.record_bytes) - sizeof header);
  size_t written_bytes = 0;
  for (std::string_view rest : {view_as_bytes(header), body}) {
    while (!rest.empty()) {
      if (end_lsn_.value % kPageBytes == 0) {
        write_page_header(header.record_bytes - written_bytes, output);
      }
      const std::string_view part = rest.substr(0, kPageBytes - end_lsn_.value % kPageBytes);
      output += part;
      rest.remove_prefix(part.size());
      written_bytes += part.size();
      end_lsn_ += part.size();
    }
  }
}

void WalGenerator::write_page_header(uint32_t remaining_bytes, std::string& output) {
  const bool is_long = end_lsn_.value % kSegmentBytes == 0;
  const size_t earlier_size = output.size();
  const auto flags = static_cast<uint16_t>((remaining_bytes > 0 ? postgres::kContinuationFlag : 0) |
                                           (is_long ? postgres::kLongHeaderFlag : 0));
  output += view_as_bytes(PageHeader{sample_.page_magic, flags, 1, end_lsn_, remaining_bytes, 0});
  if (is_long) output += view_as_bytes(SegmentHeader{system_id_, kSegmentBytes, kPageBytes});
  end_lsn_ += output.size() - earlier_size;
}

}  // namespace walwitness::bench
