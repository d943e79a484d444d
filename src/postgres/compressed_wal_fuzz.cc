// Covers the decoder that runs in a standby's WAL receiver.

#include <string>

#include "base/check.h"
#include "postgres/compressed_wal.h"

using namespace walwitness::postgres;

namespace {

WalDecompressor decompressor;
ZSTD_DCtx* const frame_context = ZSTD_createDCtx();
ZSTD_DCtx* const stream_context = WalDecompressor::create_stream_context();

DecompressionResult decompress_body(const std::string& body) {
  const DecompressionResult result =
      decompressor.decompress_body(body, *frame_context, *stream_context);
  CHECK(result.error ||
            (result.size >= kWalDataHeaderBytes && result.size <= kMaxDecompressedBodyBytes &&
             *decompressor.get_output() == kWalDataType),
        "size={} is not that of an XLogData message", result.size);
  return result;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::string header(kWalDataHeaderBytes, kZstdWalDataType);
  const StoredWalData stored = parse_stored_wal_data(input);
  CHECK(stored.size == 0 ||
            (stored.size <= kMaxCompressedWalBytes && input.ends_with(stored.digest) &&
             stored.digest.size() == kWalDigestBytes),
        "size={} or its digest is invalid", stored.size);
  if (is_compressed_wal_data(input)) decompress_body(input);
  const std::string frame_start = "\x28\xb5\x2f\xfd" + input;
  decompress_body(header + frame_start);
  ZSTD_DCtx_reset(stream_context, ZSTD_reset_session_only);
  decompress_body(std::string(kWalDataHeaderBytes, kZstdStreamWalDataType) + frame_start);
  decompress_body(std::string(kWalDataHeaderBytes, kLz4WalDataType) + '\0' + input);

  // The context must still decode a valid frame after the errors above.
  std::string frame(ZSTD_compressBound(size), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), data, size, 1));
  const DecompressionResult result = decompress_body(header + frame);
  if (size > kMaxCompressedWalBytes) return 0;
  CHECK(!result.error &&
            std::string_view(decompressor.get_output(), result.size).substr(header.size()) == input,
        "a frame of size={} was not restored", size);
  return 0;
}
