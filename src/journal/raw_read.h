#pragma once

#include "journal/format.h"

namespace walwitness::journal {

/// Payloads as they came from the device. They are verified on the reader's thread.
struct RawRead {
  /// The requested range, shortened to what `entries` cover. Without entries, a damaged range.
  LogRange range;
  /// The entries may hold bytes outside these bounds, which are no longer part of the log.
  Lsn extent_begin_lsn;
  Lsn extent_end_lsn;
  std::vector<IndexEntry> entries;
  /// The concatenation is the stored payloads of `entries`.
  std::vector<Bytes> parts;
  /// See Segment::has_read_error.
  bool has_read_error = false;
};

struct VerifiedRead {
  /// The intact bytes at the start of the range.
  Bytes data;
  /// The damage that follows `data`.
  std::optional<LogRange> damaged_range;
  /// The damage may be an unreadable block, which a later read can deliver.
  bool has_read_error = false;

  /// Fails with kCorruption, or kIoError after a read error, if `data` is empty.
  Result<Bytes> get_data() const;
};

VerifiedRead verify_read(const RawRead& read);

/// Extends the result of a read beyond the end of a file. The zeros fail their checksums.
Bytes pad_with_zeros(std::string_view content, size_t size);

}  // namespace walwitness::journal
