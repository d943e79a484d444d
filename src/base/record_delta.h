#pragma once

#include <cstdint>
#include <string_view>

/// A filter that turns most bytes of PostgreSQL's small WAL records into zeros, for
/// suppress_zeros: it XORs each record with the previous one of its length. It is reversible for
/// any bytes and any `begin_lsn`. See docs/disk-format.md and journal/record-deltas.md.
namespace walwitness {

/// Returns the filtered `log`, which begins at `begin_lsn`. That is `log` itself if it has no two
/// such records, and otherwise in `buffer`, which must have room for log.size() bytes.
std::string_view encode_record_deltas(uint64_t begin_lsn, std::string_view log, char* buffer);

/// Writes deltas.size() bytes of log to `target`, which must not overlap `deltas`.
void decode_record_deltas(uint64_t begin_lsn, std::string_view deltas, char* target);

}  // namespace walwitness
