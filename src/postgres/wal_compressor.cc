#include "postgres/wal_compressor.h"

#include <algorithm>

#include "base/check.h"
#include "postgres/compressed_wal.h"

namespace walwitness::postgres {
namespace {

/// See journal/wal-compression.md for the other levels.
constexpr int kCompressionLevel = 1;
constexpr size_t kMaxBlockCount = 64;

bool has_content(std::span<const Bytes> parts, std::string_view content) {
  for (const Bytes& part : parts) {
    if (!content.starts_with(part.view())) return false;
    content.remove_prefix(part.size());
  }
  return content.empty();
}

}  // namespace

Bytes WalCompressor::compress_wal(EventLoop& loop, std::span<const Bytes> parts) {
  size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  const auto cached = std::ranges::find_if(blocks_, [&](const Block& block) {
    return block.wal.size() == size && has_content(parts, block.wal);
  });
  if (cached != blocks_.end()) return cached->frame;
  if (size > kMaxCompressedWalBytes || !try_charge_iteration(loop, size)) return {};

  while (blocks_.size() >= kMaxBlockCount || cached_bytes_ + size > kMaxBytesPerIteration) {
    cached_bytes_ -= blocks_.back().wal.size();
    blocks_.pop_back();
  }
  cached_bytes_ += size;
  Block& block = blocks_.emplace_front();
  block.wal.reserve(size);
  for (const Bytes& part : parts) block.wal += part.view();
  block.frame = create_frame(block.wal);
  return block.frame;
}

bool WalCompressor::try_charge_iteration(EventLoop& loop, size_t size) {
  std::shared_ptr<size_t> byte_count = iteration_bytes_.lock();
  if (!byte_count) {
    iteration_bytes_ = byte_count = std::make_shared<size_t>();
    loop.defer([byte_count] {});
  }
  if (*byte_count + size > kMaxBytesPerIteration) return false;
  *byte_count += size;
  return true;
}

Bytes WalCompressor::create_frame(std::string_view wal) {
  output_.resize(std::max(output_.size(), ZSTD_compressBound(wal.size())));
  const size_t size = ZSTD_compressCCtx(context_.get(), output_.data(), output_.size(), wal.data(),
                                        wal.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0, "cannot compress size={}: {}", wal.size(),
        ZSTD_getErrorName(size));
  return size < wal.size() ? Bytes(output_.substr(0, size)) : Bytes();
}

}  // namespace walwitness::postgres
