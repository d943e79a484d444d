#include "base/record_delta.h"

#include <endian.h>

#include <algorithm>
#include <cstring>

// The PostgreSQL module links this file, so it needs no C++ runtime.
namespace walwitness {
namespace {

constexpr size_t kPageBytes = 8192;
/// Of a record, and of a page without the flag kLongHeaderFlag.
constexpr size_t kHeaderBytes = 24;
constexpr size_t kLongHeaderBytes = 40;
constexpr size_t kPageFlagsOffset = 2;
constexpr char kLongHeaderFlag = 2;
constexpr size_t kContinuedLengthOffset = 16;
constexpr size_t kMaxRecordBytes = 1023;
/// The rest of a record is left as it is, because an XOR would hide shifted text from LZ4.
constexpr size_t kMaxPrefixBytes = 192;
/// Most records fit in one step, so no branch depends on their lengths.
constexpr size_t kStepBytes = 96;

using Vector [[gnu::vector_size(16)]] = uint32_t;

template <typename Value>
Value load_value(const char* source) {
  Value value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

size_t load_length(const char* source) {
  return le32toh(load_value<uint32_t>(source));
}

size_t align_length(size_t length) {
  return (length + 7) & ~size_t{7};
}

/// Writes the XOR of `size` bytes, except that the length is copied. If `room_bytes` allow it, it
/// reads and writes up to kStepBytes further bytes, with an undefined result.
void xor_record(const char* source, const char* reference, size_t size, size_t room_bytes,
                char* target) {
  if (size + kStepBytes > room_bytes) {
    for (size_t index = 0; index < size; ++index) {
      target[index] = static_cast<char>(source[index] ^ (index < 4 ? 0 : reference[index]));
    }
    return;
  }
  Vector mask = {0, UINT32_MAX, UINT32_MAX, UINT32_MAX};
  for (size_t offset = 0; offset < size; offset += kStepBytes) {
#pragma GCC unroll 6
    for (size_t index = offset; index < offset + kStepBytes; index += sizeof(Vector)) {
      const Vector result =
          load_value<Vector>(source + index) ^ (load_value<Vector>(reference + index) & mask);
      std::memcpy(target + index, &result, sizeof result);
      mask = ~Vector{};
    }
  }
}

/// `log` is source.data() to encode, and `target` to decode: the filter never changes the bytes
/// that locate the records. Returns false, and writes nothing, if it would change no record.
bool xor_records(uint64_t begin_lsn, std::string_view source, const char* log, char* target) {
  // By length, 1 + the offset of the previous record.
  uint32_t previous_offsets[kMaxRecordBytes + 1] = {};
  size_t written_bytes = 0;
  for (size_t offset = 0, page_end = 0; offset < source.size(); offset = page_end) {
    const size_t page_offset = (begin_lsn + offset) % kPageBytes;
    page_end = std::min(offset + kPageBytes - page_offset, source.size());
    if (page_offset == 0 && offset + kHeaderBytes <= page_end) {
      const bool is_long = (source[offset + kPageFlagsOffset] & kLongHeaderFlag) != 0;
      offset += (is_long ? kLongHeaderBytes : kHeaderBytes) +
                align_length(load_length(&source[offset + kContinuedLengthOffset]));
    }
    for (size_t record_bytes = 0; offset + kHeaderBytes <= page_end; offset += record_bytes) {
      const size_t length = load_length(&source[offset]);
      record_bytes = align_length(length);
      if (length < kHeaderBytes || record_bytes > page_end - offset) break;
      if (length > kMaxRecordBytes) continue;
      const size_t previous_offset = previous_offsets[length];
      previous_offsets[length] = offset + 1;
      if (previous_offset == 0) continue;
      if (written_bytes < offset) {
        std::memcpy(target + written_bytes, &source[written_bytes], offset - written_bytes);
      }
      const size_t size = std::min(record_bytes, kMaxPrefixBytes);
      xor_record(&source[offset], log + previous_offset - 1, size, source.size() - offset,
                 target + offset);
      written_bytes = offset + size;
    }
  }
  if (written_bytes == 0) return false;
  std::memcpy(target + written_bytes, source.data() + written_bytes, source.size() - written_bytes);
  return true;
}

}  // namespace

std::string_view encode_record_deltas(uint64_t begin_lsn, std::string_view log, char* buffer) {
  return xor_records(begin_lsn, log, log.data(), buffer) ? std::string_view(buffer, log.size())
                                                         : log;
}

void decode_record_deltas(uint64_t begin_lsn, std::string_view deltas, char* target) {
  if (!xor_records(begin_lsn, deltas, target, target)) std::ranges::copy(deltas, target);
}

}  // namespace walwitness
