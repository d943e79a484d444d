#include "journal/raw_read.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/record_delta.h"
#include "base/zero_suppression.h"
#include "journal/part_joiner.h"

namespace walwitness::journal {
namespace {

/// Copies or decompresses the payload of `entry` to `target`. Returns false if it is damaged.
bool decode_payload(const IndexEntry& entry, std::string_view stored, char* target) {
  if (compute_checksum(stored) != entry.checksum) return false;
  if (entry.compressed_bytes == 0) {
    stored.copy(target, stored.size());
    return true;
  }
  if (!entry.has_record_deltas) return restore_zeros(stored, {target, entry.size});
  const Buffer deltas(entry.size);
  if (!restore_zeros(stored, {deltas.data(), entry.size})) return false;
  decode_record_deltas(entry.lsn.value, {deltas.data(), entry.size}, target);
  return true;
}

}  // namespace

Result<Bytes> VerifiedRead::get_data() const {
  if (!data.empty()) return data;
  return make_error(has_read_error ? ErrorCode::kIoError : ErrorCode::kCorruption,
                    "log {} is damaged in [{}, {})", damaged_range->log_id,
                    damaged_range->begin_lsn, damaged_range->end_lsn);
}

Bytes pad_with_zeros(std::string_view content, size_t size) {
  std::string padded(content);
  padded.resize(size);
  return Bytes(std::move(padded));
}

VerifiedRead verify_read(const RawRead& read) {
  const LogRange& range = read.range;
  if (read.entries.empty()) return {.damaged_range = range, .has_read_error = read.has_read_error};
  const Lsn first_lsn = read.entries.front().lsn;
  const Buffer payloads(read.entries.back().get_end_lsn() - first_lsn);
  PartJoiner joiner(read.parts);
  VerifiedRead verified{.has_read_error = read.has_read_error};
  Lsn end_lsn = range.end_lsn;
  for (const IndexEntry& entry : read.entries) {
    if (!decode_payload(entry, joiner.take_bytes(entry.get_stored_bytes()),
                        payloads.data() + (entry.lsn - first_lsn))) {
      end_lsn = entry.lsn;
      verified.damaged_range = {range.log_id, std::max(entry.lsn, read.extent_begin_lsn),
                                std::min(entry.get_end_lsn(), read.extent_end_lsn)};
      break;
    }
  }
  verified.data = payloads.share(range.begin_lsn - first_lsn, end_lsn - range.begin_lsn);
  return verified;
}

}  // namespace walwitness::journal
