#include "postgres/wal_compressor.h"

#include <algorithm>

#include "base/check.h"
#include "postgres/compressed_wal.h"
#include "postgres/wire.h"

namespace walwitness::postgres {
namespace {

/// See journal/wal-compression.md for the other levels.
constexpr int kZstdLevel = 1;
/// With kStreamWindowLog, a connection's context takes 150 KB.
constexpr int kStreamHashLog = 12;
/// LZ4 then searches no matches, and only copies its input.
constexpr int kMaxLz4Acceleration = 65537;
/// After the filters, few short matches remain for a slower search to find.
constexpr int kLz4Acceleration = 4;
/// WAL that the filters alone reduce to this share needs only the next cheaper codec.
constexpr size_t kMaxFilteredPercent = 42;
constexpr size_t kMaxBlockCount = 64;
/// Twice the send queue of a session, by which the standbys of a stream can be apart.
constexpr size_t kMaxCachedBytes = 2 * kMiB;
/// A block keeps the receive buffers of its parts allocated.
constexpr Duration kMaxBlockAge = std::chrono::milliseconds(20);

/// Requires equal total sizes. Current standbys share their parts, which then need no comparison.
bool has_equal_content(std::span<const Bytes> parts, std::span<const Bytes> other_parts) {
  std::string_view other;
  for (const Bytes& part : parts) {
    for (std::string_view rest = part.view(); !rest.empty();) {
      for (; other.empty(); other_parts = other_parts.subspan(1))
        other = other_parts.front().view();
      const size_t size = std::min(rest.size(), other.size());
      if (rest.data() != other.data() && rest.substr(0, size) != other.substr(0, size))
        return false;
      rest.remove_prefix(size);
      other.remove_prefix(size);
    }
  }
  return true;
}

char* reserve_bytes(std::string& buffer, size_t size) {
  buffer.resize(std::max(buffer.size(), size));
  return buffer.data();
}

size_t check_zstd_result(size_t result) {
  CHECK(ZSTD_isError(result) == 0, "cannot compress WAL: {}", ZSTD_getErrorName(result));
  return result;
}

}  // namespace

CompressedWal WalCompressor::compress_wal(Lsn begin_lsn, std::span<const Bytes> parts,
                                          ZstdContext& stream) {
  size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  if (size > kMaxCompressedWalBytes) return {};
  const auto cached = std::ranges::find_if(blocks_, [&](const Block& block) {
    return block.begin_lsn == begin_lsn && block.wal_bytes == size &&
           has_equal_content(parts, block.parts);
  });
  if (cached != blocks_.end()) return cached->compressed;

  const TimePoint start_time = loop_.get_time();
  const WalCodec codec = policy_.choose_codec(size, start_time);
  joined_wal_.clear();
  for (const Bytes& part : parts) joined_wal_ += part.view();
  const std::string_view wal = joined_wal_;
  if (codec == WalCodec::kZstd && size < kMinIndependentBytes) {
    return {kZstdStreamWalDataType, Bytes(std::string(continue_stream(wal, stream)))};
  }
  CompressedWal compressed = compress_block(begin_lsn, wal, codec);
  add_block({begin_lsn, {parts.begin(), parts.end()}, size, start_time, compressed});
  policy_.record_compression(loop_.get_time() - start_time);
  return compressed;
}

CompressedWal WalCompressor::compress_block(Lsn begin_lsn, std::string_view wal, WalCodec codec) {
  const std::string_view filtered_wal = filter_wal(begin_lsn, wal);
  if (100 * filtered_wal.size() <= kMaxFilteredPercent * wal.size()) {
    codec = codec == WalCodec::kZstd ? WalCodec::kLz4 : WalCodec::kZeroSuppression;
  }
  const std::string_view content =
      codec == WalCodec::kZstd
          ? compress_with_zstd(wal)
          : compress_with_lz4(wal.size(), filtered_wal,
                              codec == WalCodec::kLz4 ? kLz4Acceleration : kMaxLz4Acceleration);
  return {codec == WalCodec::kZstd ? kZstdWalDataType : kLz4WalDataType,
          content.size() < wal.size() ? Bytes(std::string(content)) : Bytes()};
}

void WalCompressor::add_block(Block block) {
  cached_bytes_ += block.wal_bytes;
  blocks_.push_front(std::move(block));
  while (blocks_.size() > kMaxBlockCount || cached_bytes_ > kMaxCachedBytes ||
         blocks_.front().time - blocks_.back().time > kMaxBlockAge) {
    cached_bytes_ -= blocks_.back().wal_bytes;
    blocks_.pop_back();
  }
}

std::string_view WalCompressor::compress_with_zstd(std::string_view wal) {
  char* const output = reserve_bytes(output_, ZSTD_compressBound(wal.size()));
  return {output, check_zstd_result(ZSTD_compressCCtx(context_.get(), output, output_.size(),
                                                      wal.data(), wal.size(), kZstdLevel))};
}

std::string_view WalCompressor::filter_wal(Lsn begin_lsn, std::string_view wal) {
  const std::string_view deltas =
      encode_record_deltas(begin_lsn.value, wal, reserve_bytes(record_deltas_, wal.size()));
  char* const suppressed =
      reserve_bytes(suppressed_wal_, get_bitmap_bytes(wal.size()) + wal.size());
  return {suppressed, suppress_zeros(deltas, suppressed)};
}

std::string_view WalCompressor::compress_with_lz4(size_t wal_bytes, std::string_view filtered_wal,
                                                  int acceleration) {
  const auto suppressed_bytes = static_cast<int>(filtered_wal.size());
  const int max_block_bytes = LZ4_compressBound(suppressed_bytes);
  const std::string size_field =
      FieldWriter().write_integer(static_cast<uint32_t>(wal_bytes)).take_output();
  char* const output = reserve_bytes(output_, size_field.size() + max_block_bytes);
  const int block_bytes =
      LZ4_compress_fast(filtered_wal.data(), std::ranges::copy(size_field, output).out,
                        suppressed_bytes, max_block_bytes, acceleration);
  CHECK(block_bytes > 0, "LZ4 cannot compress size={}", suppressed_bytes);
  return {output, size_field.size() + block_bytes};
}

std::string_view WalCompressor::continue_stream(std::string_view wal, ZstdContext& stream) {
  if (!stream) {
    stream.reset(ZSTD_createCCtx());
    ZSTD_CCtx_setParameter(stream.get(), ZSTD_c_compressionLevel, kZstdLevel);
    ZSTD_CCtx_setParameter(stream.get(), ZSTD_c_windowLog, kStreamWindowLog);
    ZSTD_CCtx_setParameter(stream.get(), ZSTD_c_hashLog, kStreamHashLog);
  }
  ZSTD_inBuffer input{wal.data(), wal.size(), 0};
  ZSTD_outBuffer output{reserve_bytes(output_, 2 * kMinIndependentBytes), output_.size(), 0};
  const size_t unflushed_bytes =
      check_zstd_result(ZSTD_compressStream2(stream.get(), &output, &input, ZSTD_e_flush));
  CHECK(unflushed_bytes == 0, "zstd kept {} bytes of size={}", unflushed_bytes, wal.size());
  return {output_.data(), output.pos};
}

}  // namespace walwitness::postgres
