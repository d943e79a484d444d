#pragma once

#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/codec.h"
#include "postgres/wal_scanner.h"

namespace walwitness::postgres {

inline constexpr WalLayout kTestLayout{SystemId{77}, kMiB, 8192};

/// Writes WAL as PostgreSQL 15 does, from the start of the second segment.
class WalBuilder {
 public:
  static constexpr Lsn kBeginLsn{kTestLayout.segment_bytes};

  Lsn get_end_lsn() const { return kBeginLsn + log_.size(); }
  const std::vector<Lsn>& get_record_ends() const { return record_ends_; }
  std::string_view get_log(Lsn begin_lsn = kBeginLsn) const {
    return std::string_view(log_).substr(begin_lsn - kBeginLsn);
  }

  /// `record_bytes` includes the header of 24 bytes.
  Lsn add_record(size_t record_bytes, uint8_t resource_manager = 0) {
    return add_padded_record(record_bytes, resource_manager << 8, 8);
  }
  Lsn add_switch() { return add_padded_record(24, 0x40, kTestLayout.segment_bytes); }

  /// Adds records until the log ends at `end_lsn`, which is far from both the end and a page start.
  void fill_to(Lsn end_lsn) {
    while (end_lsn - get_end_lsn() > 2000) add_record(1000);
    add_record(end_lsn - get_end_lsn());
  }

  /// Adds the start of a record, which crash recovery then abandons at the next page boundary.
  void add_abandoned_record() {
    const Lsn previous_lsn = previous_lsn_;
    const uint64_t page_bytes = kTestLayout.page_bytes;
    const size_t cut_size = (log_.size() / page_bytes + 2) * page_bytes;
    add_record(3 * page_bytes);
    record_ends_.pop_back();
    log_.resize(cut_size);
    previous_lsn_ = previous_lsn;
    add_page_header(/*flags=*/8, 0);
  }

 private:
  /// The second byte of `info` is the resource manager.
  Lsn add_padded_record(size_t record_bytes, uint16_t info, uint64_t alignment) {
    if (log_.size() % kTestLayout.page_bytes == 0) add_page_header(0, 0);
    const std::string body(record_bytes - 24, static_cast<char>('a' + record_ends_.size() % 26));
    std::string record;
    Encoder encoder(record);
    encoder.write(uint64_t{record_bytes});
    encoder.write(std::exchange(previous_lsn_, get_end_lsn()));
    encoder.write(uint32_t{info});
    encoder.write(compute_checksum(record, compute_checksum(body)));
    record += body;
    for (std::string_view rest = record; !rest.empty();) {
      if (log_.size() % kTestLayout.page_bytes == 0) add_page_header(1, rest.size());
      const auto part =
          rest.substr(0, kTestLayout.page_bytes - log_.size() % kTestLayout.page_bytes);
      log_ += part;
      rest.remove_prefix(part.size());
    }
    log_.resize((log_.size() + alignment - 1) / alignment * alignment);
    return record_ends_.emplace_back(get_end_lsn());
  }

  void add_page_header(uint16_t flags, uint64_t remaining_bytes) {
    const Lsn page_lsn = get_end_lsn();
    const bool is_long = page_lsn.value % kTestLayout.segment_bytes == 0;
    Encoder encoder(log_);
    encoder.write(uint16_t{0xD110});
    encoder.write(static_cast<uint16_t>(flags | (is_long ? 2 : 0)));
    encoder.write(TimelineId{1});
    encoder.write(page_lsn);
    encoder.write(remaining_bytes);
    if (!is_long) return;
    encoder.write(kTestLayout.system_id);
    encoder.write(static_cast<uint32_t>(kTestLayout.segment_bytes));
    encoder.write(kTestLayout.page_bytes);
  }

  std::string log_;
  std::vector<Lsn> record_ends_;
  Lsn previous_lsn_;
};

}  // namespace walwitness::postgres
