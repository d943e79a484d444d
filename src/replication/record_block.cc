#include "replication/record_block.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>
#include <numeric>

#include "base/check.h"
#include "base/codec.h"

namespace walwitness {
namespace {

constexpr int kCodecShift = 24;
constexpr int kZstdLevel = 1;

/// Returns 0 unless the result is smaller than `input`.
size_t compress_bytes(BlockCodec codec, std::string_view input, char* target) {
  if (codec == BlockCodec::kStored || input.empty()) return 0;
  if (codec == BlockCodec::kLz4) {
    return LZ4_compress_default(input.data(), target, static_cast<int>(input.size()),
                                static_cast<int>(input.size() - 1));
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t size = ZSTD_compressCCtx(context.get(), target, input.size() - 1, input.data(),
                                        input.size(), kZstdLevel);
  return ZSTD_isError(size) ? 0 : size;
}

/// Returns false unless `input` expands to exactly `size` bytes.
bool decompress_bytes(BlockCodec codec, std::string_view input, char* target, size_t size) {
  if (codec == BlockCodec::kStored) return input.size() == size && input.copy(target, size) == size;
  if (codec == BlockCodec::kLz4) {
    return LZ4_decompress_safe(input.data(), target, static_cast<int>(input.size()),
                               static_cast<int>(size)) == static_cast<int>(size);
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), target, size, input.data(), input.size()) == size;
}

}  // namespace

bool is_block(std::string_view content) {
  return content.size() >= sizeof(uint32_t) && load_unaligned<uint32_t>(content.data()) >>
                                                   kCodecShift >=
                                                   static_cast<uint32_t>(BlockCodec::kStored);
}

void BlockEncoder::add_payload(std::string_view payload) {
  sizes_.push_back(static_cast<uint32_t>(payload.size()));
  payloads_ += payload;
}

size_t BlockEncoder::encode(BlockCodec codec, char* target) {
  CHECK(!sizes_.empty() && sizes_.size() <= kMaxBlockBytes && payloads_.size() <= kMaxBlockBytes,
        "a block has payload_count={} and size={}", sizes_.size(), payloads_.size());
  const size_t table_bytes = sizeof(uint32_t) * (1 + sizes_.size());
  size_t data_bytes = compress_bytes(codec, payloads_, target + table_bytes);
  if (data_bytes == 0) {
    codec = BlockCodec::kStored;
    data_bytes = payloads_.copy(target + table_bytes, payloads_.size());
  }
  const auto head =
      static_cast<uint32_t>(static_cast<size_t>(codec) << kCodecShift | sizes_.size());
  std::memcpy(target, &head, sizeof head);
  std::memcpy(target + sizeof head, sizes_.data(), table_bytes - sizeof head);
  sizes_.clear();
  payloads_.clear();
  return table_bytes + data_bytes;
}

Status BlockDecoder::decode(std::string_view content) {
  sizes_.clear();
  next_index_ = next_offset_ = 0;
  const auto head = load_unaligned<uint32_t>(content.data());
  content.remove_prefix(sizeof head);
  const auto codec = static_cast<BlockCodec>(head >> kCodecShift);
  if (codec > BlockCodec::kZstd) {
    return make_error(ErrorCode::kUnsupportedVersion, "the block has unknown codec={:#x}",
                      head >> kCodecShift);
  }
  const size_t count = head % (1U << kCodecShift);
  if (count > 0 && count <= kMaxBlockBytes && count * sizeof(uint32_t) <= content.size()) {
    sizes_.resize(count);
    content.remove_prefix(
        content.copy(reinterpret_cast<char*>(sizes_.data()), count * sizeof(uint32_t)));
    const uint64_t size = std::accumulate(sizes_.begin(), sizes_.end(), uint64_t{0});
    if (size <= kMaxBlockBytes) {
      if (payloads_.size() < size) payloads_.resize(size);
      if (decompress_bytes(codec, content, payloads_.data(), size)) return {};
    }
  }
  sizes_.clear();
  return make_error(ErrorCode::kCorruption, "the block with payload_count={} is malformed", count);
}

std::string_view BlockDecoder::take_payload() {
  const size_t size = sizes_[next_index_++];
  next_offset_ += size;
  return {payloads_.data() + next_offset_ - size, size};
}

}  // namespace walwitness
