#pragma once

#include <string>
#include <vector>

#include "postgres/wal_format.h"

namespace walwitness::bench {

/// The records of real WAL, without their pages.
struct WalSample {
  /// Each record is aligned, and the checksum in its header covers only its body.
  std::string records;
  /// Where each record starts in `records`, followed by the end of the last one.
  std::vector<uint32_t> record_offsets;
  uint16_t page_magic = 0;

  size_t get_record_count() const { return record_offsets.size() - 1; }
};

/// Takes the records of concatenated segment files, up to a segment switch or the end of the WAL.
/// Fails if one of them is damaged.
Result<WalSample> parse_wal_sample(std::string_view content);
Result<WalSample> load_wal_sample(const std::string& path);

/// Writes valid WAL of any length by repeating the records of a sample, with new page headers,
/// links and checksums. The bytes depend only on the arguments.
class WalGenerator {
 public:
  static constexpr uint32_t kSegmentBytes = 16 * kMiB;
  static constexpr uint32_t kPageBytes = 8192;
  static constexpr Lsn kBeginLsn{kSegmentBytes};

  /// `system_id` also selects the first record. `sample` must outlive the generator.
  WalGenerator(const WalSample& sample, SystemId system_id);

  Lsn get_end_lsn() const { return end_lsn_; }
  /// Appends at least one record to `output`, and more until the WAL reaches `end_lsn`.
  void generate_records(Lsn end_lsn, std::string& output);

 private:
  /// Copies the next records that fit into the current page, until the WAL reaches `end_lsn`.
  /// Returns false if the first one does not fit.
  bool write_whole_records(Lsn end_lsn, std::string& output);
  void write_split_record(std::string& output);
  /// Sets the link and the checksum of the record that starts at `record_lsn`.
  void link_record(char* header, Lsn record_lsn);
  void write_page_header(uint32_t remaining_bytes, std::string& output);

  const WalSample& sample_;
  const SystemId system_id_;
  size_t record_index_;
  Lsn end_lsn_ = kBeginLsn;
  Lsn previous_record_lsn_;
};

}  // namespace walwitness::bench
