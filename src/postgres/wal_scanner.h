#pragma once

#include <array>
#include <optional>

#include "postgres/cluster_metadata.h"
#include "replication/log_queue.h"
#include "replication/record_scanner.h"

namespace walwitness::postgres {

/// The values that a cluster's page headers must agree with.
struct WalLayout {
  SystemId system_id;
  uint64_t segment_bytes = 0;
  uint32_t page_bytes = 0;
};

inline WalLayout get_layout(const ClusterMetadata& metadata) {
  return {metadata.system_id, metadata.segment_bytes, metadata.page_bytes};
}

/// Verifies page headers, record checksums and previous-record links, without interpreting any
/// record except a segment switch, which ends at the end of its segment.
///
/// `begin_lsn` is a record boundary, or a page boundary anywhere. In the second case the rest of
/// the interrupted record is skipped, because its checksum is not available.
class WalScanner final : public RecordScanner {
 public:
  WalScanner(const WalLayout& layout, Lsn begin_lsn)
      : layout_(layout), begin_lsn_(begin_lsn), lsn_(begin_lsn), record_end_lsn_(begin_lsn) {}

  Result<Lsn> scan(std::string_view data) override;

 private:
  static constexpr size_t kRecordHeaderBytes = 24;
  static constexpr size_t kLongPageHeaderBytes = 40;
  enum class Phase : uint8_t { kRecord, kSkippedRecord, kAlignment, kSwitchPadding };

  // Each of these consumes a prefix of `data`.
  Status scan_page_header(std::string_view& data);
  /// Returns false if it consumed nothing.
  bool scan_whole_records(std::string_view& data);
  Status scan_record(std::string_view& data);
  void scan_padding(std::string_view& data);
  std::string_view take_bytes(std::string_view& data, uint64_t max_bytes);

  uint64_t get_page_remainder() const {
    return layout_.page_bytes - (lsn_.value & (layout_.page_bytes - 1));
  }
  Status check_page_header(Lsn page_lsn) const;
  Status apply_page_header(Lsn page_lsn);
  Status finish_record();
  void start_padding(Phase phase);

  WalLayout layout_;
  Lsn begin_lsn_;
  /// Position of the next byte.
  Lsn lsn_;
  Lsn record_end_lsn_;
  Phase phase_ = Phase::kRecord;

  std::array<char, kLongPageHeaderBytes> page_header_{};
  /// 0 outside a page header.
  size_t page_header_bytes_ = 0;

  std::array<char, kRecordHeaderBytes> record_header_{};
  Lsn record_start_lsn_;
  std::optional<Lsn> previous_record_lsn_;
  /// Both are 0 between records, and exclude page headers.
  uint32_t record_bytes_ = 0;
  uint32_t scanned_record_bytes_ = 0;
  uint32_t checksum_ = 0;
  /// The skipped bytes were few enough to be the end of a segment switch record.
  bool may_follow_switch_ = false;
  std::optional<Error> error_;
};

/// Returns the last record end after the start of `wal` that its pages show, each by itself, or 0.
/// `wal` was verified before, so usually only its last page is read. `is_start_known` means that it
/// starts at a record or page boundary.
Lsn find_last_record_end(const WalLayout& layout, const LogQueue& wal, bool is_start_known);

}  // namespace walwitness::postgres
