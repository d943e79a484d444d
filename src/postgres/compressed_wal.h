/// The format of compressed WAL between a witness and a standby's walwitness.so; see
/// docs/postgresql-protocol.md. Needs no C++ runtime, because the module includes it.
#pragma once

#include <lz4.h>
#include <zstd.h>

#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "base/record_delta.h"
#include "base/zero_suppression.h"

namespace walwitness::postgres {

/// A client that can decompress has this in its `options`. A PostgreSQL server accepts it as the
/// placeholder of an unknown setting.
inline constexpr char kCompressionOption[] = "-c walwitness_receiver.compression=on";

/// The types of a CopyData body: XLogData, and the same with something else in place of the WAL.
inline constexpr char kWalDataType = 'w';
/// One zstd frame.
inline constexpr char kZstdWalDataType = 'z';
/// The next blocks of a zstd frame that spans all such messages of the connection.
inline constexpr char kZstdStreamWalDataType = 's';
inline constexpr int kStreamWindowLog = 14;
/// The size of the WAL, and an LZ4 block with the result of encode_record_deltas and
/// suppress_zeros.
inline constexpr char kLz4WalDataType = 'l';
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

/// `body` has the big-endian integer.
inline uint64_t read_body_integer(std::string_view body, size_t offset, size_t size) {
  uint64_t value = 0;
  while (size-- > 0) value = value << 8 | static_cast<uint8_t>(body[offset++]);
  return value;
}

inline StoredWalData parse_stored_wal_data(std::string_view body) {
  constexpr size_t kDigestOffset = kWalDataHeaderBytes + sizeof(uint32_t);
  if (body.size() != kDigestOffset + kWalDigestBytes) return {};
  const uint64_t size = read_body_integer(body, kWalDataHeaderBytes, sizeof(uint32_t));
  if (size > kMaxCompressedWalBytes) return {};
  return {
      read_body_integer(body, 1, sizeof(uint64_t)), size, {&body[kDigestOffset], kWalDigestBytes}};
}

inline bool is_compressed_wal_data(std::string_view body) {
  return !body.empty() && (body[0] == kZstdWalDataType || body[0] == kZstdStreamWalDataType ||
                           body[0] == kLz4WalDataType);
}

struct DecompressionResult {
  size_t size = 0;
  /// A static text, or nullptr on success.
  const char* error = nullptr;
};

/// Turns compressed messages into XLogData. Connections can share it. Not thread-safe.
class WalDecompressor {
 public:
  /// Returns a connection's context for kZstdStreamWalDataType, or nullptr if memory is exhausted.
  static ZSTD_DCtx* create_stream_context() {
    ZSTD_DCtx* context = ZSTD_createDCtx();
    if (context != nullptr) ZSTD_DCtx_setParameter(context, ZSTD_d_windowLogMax, kStreamWindowLog);
    return context;
  }

  /// Writes the XLogData that `body` stands for to get_output(), and returns its size. Requires
  /// is_compressed_wal_data(body). After an error, `stream_context` is unusable.
  DecompressionResult decompress_body(std::string_view body, ZSTD_DCtx& frame_context,
                                      ZSTD_DCtx& stream_context) {
    if (body.size() <= kWalDataHeaderBytes) return {.error = "The message has no content"};
    const char type = body[0];
    std::memcpy(output_, body.data(), kWalDataHeaderBytes);
    output_[0] = kWalDataType;
    const uint64_t begin_lsn = read_body_integer(body, 1, sizeof(uint64_t));
    body.remove_prefix(kWalDataHeaderBytes);
    DecompressionResult result = type == kLz4WalDataType    ? decompress_lz4(begin_lsn, body)
                                 : type == kZstdWalDataType ? decompress_frame(body, frame_context)
                                                            : continue_stream(body, stream_context);
    result.size += kWalDataHeaderBytes;
    return result;
  }

  /// Has room for kMaxDecompressedBodyBytes.
  char* get_output() { return output_; }

 private:
  static constexpr char kSizeError[] = "The WAL exceeds the limit of a message";

  char* get_wal() { return output_ + kWalDataHeaderBytes; }

  DecompressionResult decompress_frame(std::string_view frame, ZSTD_DCtx& context) {
    const size_t result = ZSTD_decompressDCtx(&context, get_wal(), kMaxCompressedWalBytes,
                                              frame.data(), frame.size());
    if (ZSTD_isError(result) != 0) return {.error = ZSTD_getErrorName(result)};
    return {result};
  }

  DecompressionResult continue_stream(std::string_view blocks, ZSTD_DCtx& context) {
    ZSTD_inBuffer input{blocks.data(), blocks.size(), 0};
    ZSTD_outBuffer output{get_wal(), kMaxCompressedWalBytes, 0};
    const size_t result = ZSTD_decompressStream(&context, &output, &input);
    if (ZSTD_isError(result) != 0) return {.error = ZSTD_getErrorName(result)};
    // The context can hold back WAL only if the output is full.
    if (output.pos == output.size) return {.error = kSizeError};
    if (result == 0) return {.error = "The connection's zstd frame has ended"};
    return {output.pos};
  }

  DecompressionResult decompress_lz4(uint64_t begin_lsn, std::string_view content) {
    if (content.size() <= sizeof(uint32_t)) return {.error = "The message has no LZ4 block"};
    const size_t wal_bytes = read_body_integer(content, 0, sizeof(uint32_t));
    content.remove_prefix(sizeof(uint32_t));
    if (wal_bytes > kMaxCompressedWalBytes || content.size() > LZ4_MAX_INPUT_SIZE) {
      return {.error = kSizeError};
    }
    const int suppressed_bytes = LZ4_decompress_safe(
        content.data(), suppressed_wal_, static_cast<int>(content.size()), sizeof suppressed_wal_);
    if (suppressed_bytes < 0) return {.error = "The LZ4 block is invalid"};
    if (!restore_zeros({suppressed_wal_, static_cast<size_t>(suppressed_bytes)},
                       {deltas_, wal_bytes})) {
      return {.error = "The LZ4 block holds less WAL than the message states"};
    }
    decode_record_deltas(begin_lsn, {deltas_, wal_bytes}, get_wal());
    return {wal_bytes};
  }

  char output_[kMaxDecompressedBodyBytes]{};
  char deltas_[kMaxCompressedWalBytes]{};
  char suppressed_wal_[get_bitmap_bytes(kMaxCompressedWalBytes) + kMaxCompressedWalBytes]{};
};

}  // namespace walwitness::postgres
