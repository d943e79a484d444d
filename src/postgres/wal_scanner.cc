#include "postgres/wal_scanner.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "postgres/wal_format.h"

namespace walwitness::postgres {
namespace {

/// XLOG_PAGE_MAGIC of PostgreSQL 15 to 18.
constexpr auto kPageMagics = std::to_array<uint16_t>({0xD110, 0xD113, 0xD116, 0xD118});

template <typename... Args>
tl::unexpected<Error> make_wal_error(Lsn lsn, fmt::format_string<Args...> format, Args&&... args) {
  return make_error(ErrorCode::kCorruption, "invalid WAL at {}: {}", format_lsn(lsn),
                    fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace

Result<Lsn> WalScanner::scan(std::string_view data) {
  while (!data.empty() && !error_) {
    const bool is_page_start = (lsn_.value & (layout_.page_bytes - 1)) == 0;
    if (phase_ == Phase::kAlignment || phase_ == Phase::kSwitchPadding) {
      scan_padding(data);
    } else if (!is_page_start && page_header_bytes_ == 0 && scan_whole_records(data)) {
      continue;
    } else if (Status status = is_page_start || page_header_bytes_ > 0 ? scan_page_header(data)
                                                                       : scan_record(data);
               !status) {
      error_ = std::move(status.error());
    }
  }
  if (error_) return make_error(*error_);
  return record_end_lsn_;
}

std::string_view WalScanner::take_bytes(std::string_view& data, uint64_t max_bytes) {
  const std::string_view taken = data.substr(0, max_bytes);
  data.remove_prefix(taken.size());
  lsn_ += taken.size();
  return taken;
}

Status WalScanner::scan_page_header(std::string_view& data) {
  const Lsn page_lsn{lsn_.value - page_header_bytes_};
  const bool is_long = page_lsn == get_segment_start(page_lsn, layout_.segment_bytes);
  const size_t header_bytes = is_long ? kLongPageHeaderBytes : sizeof(PageHeader);
  const std::string_view part = take_bytes(data, header_bytes - page_header_bytes_);
  page_header_bytes_ += part.copy(page_header_.data() + page_header_bytes_, part.size());
  if (page_header_bytes_ < header_bytes) return {};
  page_header_bytes_ = 0;
  if (page_lsn == begin_lsn_ && !is_long && page_header_ == decltype(page_header_){}) {
    start_padding(Phase::kSwitchPadding);
    return {};
  }
  RETURN_IF_ERROR(check_page_header(page_lsn));
  return apply_page_header(page_lsn);
}

Status WalScanner::check_page_header(Lsn page_lsn) const {
  const auto header = load_unaligned<PageHeader>(page_header_.data());
  const bool is_long = page_lsn == get_segment_start(page_lsn, layout_.segment_bytes);
  if (std::ranges::count(kPageMagics, header.magic) == 0) {
    return make_wal_error(page_lsn, "magic={:#X} is not that of PostgreSQL 15 to 18", header.magic);
  }
  if (header.page_lsn != page_lsn || ((header.flags & kLongHeaderFlag) != 0) != is_long) {
    return make_wal_error(page_lsn, "the page header has lsn={} and flags={:#x}",
                          format_lsn(header.page_lsn), header.flags);
  }
  if (!is_long) return {};
  const auto segment = load_unaligned<SegmentHeader>(page_header_.data() + sizeof header);
  if (segment.system_id == layout_.system_id && segment.segment_bytes == layout_.segment_bytes &&
      segment.page_bytes == layout_.page_bytes) {
    return {};
  }
  return make_wal_error(page_lsn,
                        "the segment has system_id={}, segment_bytes={} and page_bytes={}; "
                        "expected {}, {} and {}",
                        segment.system_id, segment.segment_bytes, segment.page_bytes,
                        layout_.system_id, layout_.segment_bytes, layout_.page_bytes);
}

Status WalScanner::apply_page_header(Lsn page_lsn) {
  const auto header = load_unaligned<PageHeader>(page_header_.data());
  const uint32_t continued_bytes = header.flags & kContinuationFlag ? header.remaining_bytes : 0;
  if (header.flags & kOverwriteFlag) {
    phase_ = Phase::kRecord;
    record_bytes_ = scanned_record_bytes_ = 0;
  } else if (page_lsn == begin_lsn_ && continued_bytes > 0) {
    phase_ = Phase::kSkippedRecord;
    record_bytes_ = continued_bytes;
    may_follow_switch_ = continued_bytes < kRecordHeaderBytes;
  }
  if (continued_bytes == record_bytes_ - scanned_record_bytes_) return {};
  return make_wal_error(page_lsn, "the page continues a record by {} bytes; expected {}",
                        continued_bytes, record_bytes_ - scanned_record_bytes_);
}

/// Most records are small, so the state machine would cost several times their checksums. This
/// loop leaves every other case to scan_record, which also names each error.
bool WalScanner::scan_whole_records(std::string_view& data) {
  if (phase_ != Phase::kRecord || scanned_record_bytes_ > 0 || !previous_record_lsn_) return false;
  std::string_view rest = data.substr(0, get_page_remainder());
  Lsn lsn = lsn_;
  Lsn previous_lsn = *previous_record_lsn_;
  while (rest.size() >= kRecordHeaderBytes) {
    const auto header = load_unaligned<WalRecordHeader>(rest.data());
    const uint64_t aligned_bytes = align_record_size(header.record_bytes);
    if (header.record_bytes < kRecordHeaderBytes || aligned_bytes > rest.size() ||
        header.previous_record_lsn != previous_lsn || header.is_segment_switch()) {
      break;
    }
    if (compute_record_checksum({rest.data(), header.record_bytes}) != header.checksum) break;
    previous_lsn = std::exchange(lsn, lsn + aligned_bytes);
    rest.remove_prefix(aligned_bytes);
  }
  if (lsn == lsn_) return false;
  take_bytes(data, lsn - lsn_);
  previous_record_lsn_ = previous_lsn;
  record_end_lsn_ = lsn;
  return true;
}

Status WalScanner::scan_record(std::string_view& data) {
  const uint64_t page_remainder = get_page_remainder();
  if (phase_ == Phase::kSkippedRecord || scanned_record_bytes_ >= kRecordHeaderBytes) {
    const std::string_view part =
        take_bytes(data, std::min<uint64_t>(page_remainder, record_bytes_ - scanned_record_bytes_));
    scanned_record_bytes_ += part.size();
    checksum_ = compute_checksum(part, checksum_);
    return scanned_record_bytes_ == record_bytes_ ? finish_record() : Status();
  }
  if (scanned_record_bytes_ == 0) {
    record_start_lsn_ = lsn_;
    checksum_ = 0;
    if (lsn_.value % kRecordAlignment != 0) return make_wal_error(lsn_, "unaligned record");
  }
  const std::string_view part = take_bytes(
      data, std::min<uint64_t>(page_remainder, kRecordHeaderBytes - scanned_record_bytes_));
  scanned_record_bytes_ += part.copy(record_header_.data() + scanned_record_bytes_, part.size());
  if (scanned_record_bytes_ < sizeof record_bytes_) return {};
  record_bytes_ = load_unaligned<uint32_t>(record_header_.data());
  if (record_bytes_ == 0 && may_follow_switch_) {
    start_padding(Phase::kSwitchPadding);
    return {};
  }
  if (record_bytes_ < kRecordHeaderBytes || record_bytes_ > kGiB) {
    return make_wal_error(record_start_lsn_, "record length={} is outside [{}, {}]", record_bytes_,
                          kRecordHeaderBytes, kGiB);
  }
  may_follow_switch_ = false;
  return scanned_record_bytes_ == record_bytes_ ? finish_record() : Status();
}

Status WalScanner::finish_record() {
  if (phase_ == Phase::kSkippedRecord) {
    start_padding(Phase::kAlignment);
    return {};
  }
  const auto header = load_unaligned<WalRecordHeader>(record_header_.data());
  checksum_ = finish_checksum(record_header_.data(), checksum_);
  if (checksum_ != header.checksum) {
    return make_wal_error(record_start_lsn_, "the record has checksum={:#x}; expected {:#x}",
                          header.checksum, checksum_);
  }
  if (previous_record_lsn_ && header.previous_record_lsn != *previous_record_lsn_) {
    return make_wal_error(record_start_lsn_, "the record follows {}; expected {}",
                          format_lsn(header.previous_record_lsn),
                          format_lsn(*previous_record_lsn_));
  }
  previous_record_lsn_ = record_start_lsn_;
  start_padding(header.is_segment_switch() ? Phase::kSwitchPadding : Phase::kAlignment);
  return {};
}

void WalScanner::start_padding(Phase phase) {
  phase_ = phase;
  record_bytes_ = scanned_record_bytes_ = 0;
  if (phase == Phase::kSwitchPadding) may_follow_switch_ = false;
  std::string_view no_data;
  scan_padding(no_data);
}

void WalScanner::scan_padding(std::string_view& data) {
  const uint64_t mask =
      (phase_ == Phase::kSwitchPadding ? layout_.segment_bytes : kRecordAlignment) - 1;
  take_bytes(data, -lsn_.value & mask);
  if ((lsn_.value & mask) != 0) return;
  phase_ = Phase::kRecord;
  if (!may_follow_switch_) record_end_lsn_ = lsn_;
}

Lsn find_last_record_end(const WalLayout& layout, const LogQueue& wal, bool is_start_known) {
  for (Lsn end_lsn = wal.get_end_lsn(); end_lsn > wal.get_start_lsn();) {
    const Lsn page_lsn{(end_lsn.value - 1) & ~uint64_t{layout.page_bytes - 1}};
    const Lsn begin_lsn = std::max(page_lsn, wal.get_start_lsn());
    if (begin_lsn != page_lsn && !is_start_known) break;
    WalScanner scanner(layout, begin_lsn);
    Lsn record_end_lsn;
    for (Lsn lsn = begin_lsn; lsn < end_lsn;) {
      const Bytes slice = wal.get_slice(lsn, end_lsn - lsn);
      record_end_lsn = scanner.scan(slice.view()).value_or(record_end_lsn);
      lsn += slice.size();
    }
    if (record_end_lsn > begin_lsn) return record_end_lsn;
    end_lsn = begin_lsn;
  }
  return {};
}

}  // namespace walwitness::postgres
