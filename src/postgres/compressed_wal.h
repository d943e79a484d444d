/// The format of compressed WAL between a witness and a standby's walwitness.so; see
/// docs/postgresql-protocol.md. Needs no C++ runtime, because the module includes it.
#pragma once

#include <zstd.h>

#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace walwitness::postgres {

/// A client that can decompress has this in its `options`. A PostgreSQL server accepts it as the
/// placeholder of an unknown setting.
inline constexpr char kCompressionOption[] = "-c walwitness_receiver.compression=zstd";

/// The types of a CopyData body. The second is XLogData with one zstd frame instead of the WAL.
inline constexpr char kWalDataType = 'w';
inline constexpr char kCompressedWalDataType = 'z';
/// The type, the start LSN, the server's end LSN and the time.
inline constexpr size_t kWalDataHeaderBytes = 25;
/// The limit for the WAL in one compressed message.
inline constexpr size_t kMaxCompressedWalBytes = 1 << 20;
inline constexpr size_t kMaxDecompressedBodyBytes = kWalDataHeaderBytes + kMaxCompressedWalBytes;

/// A client that has this in its `options`, followed by a decimal LSN, has the WAL of its current
/// segment below that LSN, and all that it reports as flushed. It needs kCompressionOption too.
inline constexpr char kStoredEndOption[] = "-c walwitness_receiver.stored_end=";
/// XLogData with the size and the SHA-256 of such WAL instead of the WAL.
inline constexpr char kStoredWalDataType = 'p';
inline constexpr size_t kWalDigestBytes = 32;

struct StoredWalData {
  uint64_t begin_lsn = 0;
  /// 0 for an invalid message, and otherwise at most kMaxCompressedWalBytes.
  uint64_t size = 0;
  std::string_view digest;
};

inline StoredWalData parse_stored_wal_data(std::string_view body) {
  constexpr size_t kDigestOffset = kWalDataHeaderBytes + sizeof(uint32_t);
  if (body.size() != kDigestOffset + kWalDigestBytes) return {};
  const auto read_integer = [body](size_t offset, size_t size) {
    uint64_t value = 0;
    while (size-- > 0) value = value << 8 | static_cast<uint8_t>(body[offset++]);
    return value;
  };
  const uint64_t size = read_integer(kWalDataHeaderBytes, sizeof(uint32_t));
  if (size > kMaxCompressedWalBytes) return {};
  return {read_integer(1, sizeof(uint64_t)), size, {&body[kDigestOffset], kWalDigestBytes}};
}

struct DecompressionResult {
  size_t body_bytes = 0;
  /// A static text, or nullptr on success.
  const char* error = nullptr;
};

/// Writes the XLogData that `body`, of kCompressedWalDataType, stands for to `output`.
inline DecompressionResult decompress_wal_data(ZSTD_DCtx& context, std::string_view body,
                                               std::span<char, kMaxDecompressedBodyBytes> output) {
  if (body.size() <= kWalDataHeaderBytes) return {.error = "The message has no zstd frame"};
  std::memcpy(output.data(), body.data(), kWalDataHeaderBytes);
  output[0] = kWalDataType;
  body.remove_prefix(kWalDataHeaderBytes);
  const size_t result = ZSTD_decompressDCtx(&context, output.data() + kWalDataHeaderBytes,
                                            kMaxCompressedWalBytes, body.data(), body.size());
  if (ZSTD_isError(result) != 0) return {.error = ZSTD_getErrorName(result)};
  return {.body_bytes = kWalDataHeaderBytes + result};
}

}  // namespace walwitness::postgres
