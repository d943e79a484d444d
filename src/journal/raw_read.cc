#include "journal/raw_read.h"

#include <algorithm>

#include "base/checksum.h"

namespace walwitness::journal {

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

Bytes join_parts(const std::vector<Bytes>& parts) {
  if (parts.size() == 1) return parts.front();
  size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  const Buffer buffer(size);
  char* target = buffer.data();
  for (const Bytes& part : parts) target = std::copy_n(part.data(), part.size(), target);
  return buffer.share(0, size);
}

VerifiedRead verify_read(const RawRead& read) {
  const LogRange& range = read.range;
  if (read.entries.empty()) return {.damaged_range = range, .has_read_error = read.has_read_error};
  const Bytes payloads = join_parts(read.parts);
  const Lsn first_lsn = read.entries.front().lsn;
  VerifiedRead verified{.has_read_error = read.has_read_error};
  Lsn end_lsn = range.end_lsn;
  for (const IndexEntry& entry : read.entries) {
    if (compute_checksum(payloads.view().substr(entry.lsn - first_lsn, entry.size)) !=
        entry.checksum) {
      end_lsn = entry.lsn;
      verified.damaged_range = {range.log_id, std::max(entry.lsn, read.extent_begin_lsn),
                                std::min(entry.get_end_lsn(), read.extent_end_lsn)};
      break;
    }
  }
  verified.data = payloads.slice(range.begin_lsn - first_lsn, end_lsn - range.begin_lsn);
  return verified;
}

}  // namespace walwitness::journal
