// Covers the decoder that runs in a standby's WAL receiver.

#include <array>
#include <string>

#include "base/check.h"
#include "postgres/compressed_wal.h"

using namespace walwitness::postgres;

namespace {

std::array<char, kMaxDecompressedBodyBytes> output;
ZSTD_DCtx* const context = ZSTD_createDCtx();

DecompressionResult decompress_body(const std::string& body) {
  const DecompressionResult result = decompress_wal_data(*context, body, output);
  CHECK(result.error || (result.body_bytes >= kWalDataHeaderBytes &&
                         result.body_bytes <= output.size() && output[0] == kWalDataType),
        "body_bytes={} is not that of an XLogData message", result.body_bytes);
  return result;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  const std::string header(kWalDataHeaderBytes, kCompressedWalDataType);
  const StoredWalData stored = parse_stored_wal_data(input);
  CHECK(stored.size == 0 ||
            (stored.size <= kMaxCompressedWalBytes && input.ends_with(stored.digest) &&
             stored.digest.size() == kWalDigestBytes),
        "size={} or its digest is invalid", stored.size);
  decompress_body(input);
  decompress_body(header + "\x28\xb5\x2f\xfd" + input);

  // The context must still decode a valid frame after the errors above.
  std::string frame(ZSTD_compressBound(size), '\0');
  frame.resize(ZSTD_compress(frame.data(), frame.size(), data, size, 1));
  const DecompressionResult result = decompress_body(header + frame);
  if (size > kMaxCompressedWalBytes) return 0;
  CHECK(!result.error &&
            std::string_view(output.data(), result.body_bytes).substr(header.size()) == input,
        "a frame of size={} was not restored", size);
  return 0;
}
