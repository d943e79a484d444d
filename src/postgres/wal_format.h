#pragma once

#include "base/checksum.h"
#include "postgres/cluster_metadata.h"

/// The headers of PostgreSQL's WAL, in the byte order of the machine that wrote them.
namespace walwitness::postgres {

inline constexpr uint16_t kContinuationFlag = 1;
inline constexpr uint16_t kLongHeaderFlag = 2;
/// Crash recovery abandoned the record that this page would have continued.
inline constexpr uint16_t kOverwriteFlag = 8;

inline constexpr uint64_t kRecordAlignment = 8;

inline constexpr uint8_t kTransactionResourceManager = 1;
inline constexpr uint8_t kMessageResourceManager = 21;

struct PageHeader {
  uint16_t magic;
  uint16_t flags;
  TimelineId timeline;
  Lsn page_lsn;
  uint32_t remaining_bytes;
  uint32_t padding;
};

/// Follows the PageHeader of a segment's first page.
struct SegmentHeader {
  SystemId system_id;
  uint32_t segment_bytes;
  uint32_t page_bytes;
};

struct WalRecordHeader {
  /// The rest of the segment is padding.
  bool is_segment_switch() const { return resource_manager == 0 && (info & 0xF0) == 0x40; }

  /// Includes this header, but no page header or padding.
  uint32_t record_bytes;
  uint32_t transaction_id;
  Lsn previous_record_lsn;
  uint8_t info;
  uint8_t resource_manager;
  uint16_t padding;
  /// Of the record's body, followed by the fields above.
  uint32_t checksum;
};

/// Returns the checksum of the record whose WalRecordHeader is at `header`.
uint32_t finish_checksum(const char* header, uint32_t body_checksum);
/// `record` begins with its WalRecordHeader, and has no page header or padding.
uint32_t compute_record_checksum(std::string_view record);

constexpr uint64_t align_record_size(uint64_t byte_count) {
  return (byte_count + kRecordAlignment - 1) & ~(kRecordAlignment - 1);
}

}  // namespace walwitness::postgres
