#include "tools/bench/wal_generator.h"

#include <cstring>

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
      record_offset_(sample.record_offsets[system_id.value % sample.record_offsets.size()]) {}

void WalGenerator::generate_records(Lsn end_lsn, std::string& output) {
  do {
    write_record(output);
  } while (end_lsn_ < end_lsn);
}

void WalGenerator::write_record(std::string& output) {
  if (end_lsn_.value % kPageBytes == 0) write_page_header(0, output);
  auto header = load_unaligned<WalRecordHeader>(&sample_.records[record_offset_]);
  header.previous_record_lsn = std::exchange(previous_record_lsn_, end_lsn_);
  header.checksum = postgres::finish_checksum(view_as_bytes(header).data(), header.checksum);
  const size_t aligned_bytes = postgres::align_record_size(header.record_bytes);
  const std::string_view body(&sample_.records[record_offset_ + sizeof header],
                              aligned_bytes - sizeof header);
  record_offset_ += aligned_bytes;
  if (record_offset_ == sample_.records.size()) record_offset_ = 0;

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
