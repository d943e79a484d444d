/// The format of compressed WAL between a witness and a standby's walwitness.so; see
/// docs/postgresql-protocol.md. Needs no C++ runtime, because the module includes it.
#pragma once

#include <zstd.h>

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
