#include "object_store/object_codec.h"

#include <zstd.h>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"

namespace walwitness {
namespace {

constexpr uint32_t kObjectMagic = 0x424f5757;  // "WWOB"
constexpr uint32_t kObjectVersion = 1;
/// See journal/wal-compression.md for the other levels.
constexpr int kCompressionLevel = 1;
/// A part of the log with this many bytes becomes a block without a copy.
constexpr size_t kMinSharedBytes = 64 * kKiB;

struct [[gnu::packed]] ObjectHeader {
  uint32_t magic;
  uint32_t version;
  uint64_t cluster_id;
  uint64_t system_id;
  uint64_t term;
  uint64_t begin_lsn;
  uint64_t end_lsn;
  uint32_t block_count;
};
static_assert(sizeof(ObjectHeader) == 52);

struct BlockEntry {
  uint32_t log_bytes;
  uint32_t stored_bytes;
  uint32_t checksum;
};

ObjectHeader create_header(const ObjectId& id, size_t block_count) {
  return {kObjectMagic,  kObjectVersion,     id.cluster_id,    id.system_id.value,
          id.term.value, id.begin_lsn.value, id.end_lsn.value, static_cast<uint32_t>(block_count)};
}

uint32_t compute_block_checksum(Lsn begin_lsn, std::span<const Bytes> log) {
  uint32_t checksum = compute_checksum(view_as_bytes(begin_lsn.value));
  for (const Bytes& part : log) checksum = compute_checksum(part.view(), checksum);
  return checksum;
}

/// Returns the shorter of `log` and its zstd frame.
Bytes compress_log(const Bytes& log) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  thread_local std::string output(ZSTD_compressBound(kMaxObjectBlockBytes), '\0');
  const size_t size = ZSTD_compressCCtx(context.get(), output.data(), output.size(), log.data(),
                                        log.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0, "cannot compress size={}: {}", log.size(),
        ZSTD_getErrorName(size));
  return size < log.size() ? Bytes(output.substr(0, size)) : log;
}

}  // namespace

std::vector<ObjectBlock> create_blocks(Lsn begin_lsn, std::span<const Bytes> log,
                                       BlockCompression compression) {
  std::vector<ObjectBlock> blocks;
  const auto add_block = [&](const Bytes& block_log) {
    if (block_log.empty()) return;
    blocks.push_back(
        {begin_lsn, static_cast<uint32_t>(block_log.size()),
         compute_block_checksum(begin_lsn, {&block_log, 1}),
         compression == BlockCompression::kZstd ? compress_log(block_log) : block_log});
    begin_lsn += block_log.size();
  };
  std::string copied_log;
  for (Bytes part : log) {
    while (!part.empty()) {
      const Bytes piece = part.slice(0, kMaxObjectBlockBytes - copied_log.size());
      part.remove_prefix(piece.size());
      if (copied_log.empty() && piece.size() >= kMinSharedBytes) {
        add_block(piece);
        continue;
      }
      copied_log += piece.view();
      if (copied_log.size() >= 2 * kMinSharedBytes) add_block(Bytes(std::exchange(copied_log, {})));
    }
  }
  add_block(Bytes(std::move(copied_log)));
  return blocks;
}

ObjectBlock create_block_from_frame(Lsn begin_lsn, std::span<const Bytes> log, Bytes frame) {
  size_t log_bytes = 0;
  for (const Bytes& part : log) log_bytes += part.size();
  CHECK(!frame.empty() && frame.size() < log_bytes && log_bytes <= kMaxObjectBlockBytes,
        "frame_bytes={} is invalid for log_bytes={}", frame.size(), log_bytes);
  return {begin_lsn, static_cast<uint32_t>(log_bytes), compute_block_checksum(begin_lsn, log),
          std::move(frame)};
}

std::vector<Bytes> encode_object(const ObjectId& id, std::span<const ObjectBlock> blocks) {
  std::string header(view_as_bytes(create_header(id, blocks.size())));
  std::vector<Bytes> parts(1);
  Lsn lsn = id.begin_lsn;
  for (const ObjectBlock& block : blocks) {
    CHECK(block.begin_lsn == lsn, "a block has begin_lsn={}, not {}", block.begin_lsn, lsn);
    lsn = block.get_end_lsn();
    header += view_as_bytes(
        BlockEntry{block.log_bytes, static_cast<uint32_t>(block.stored.size()), block.checksum});
    parts.push_back(block.stored);
  }
  CHECK(lsn == id.end_lsn, "the blocks end at lsn={}, not at end_lsn={}", lsn, id.end_lsn);
  header += view_as_bytes(compute_checksum(header));
  parts.front() = Bytes(std::move(header));
  return parts;
}

Result<std::vector<ObjectBlock>> decode_object(const ObjectId& id, const Bytes& object) {
  const auto make_damage_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kCorruption, "object {} of size={} {}", format_object_key(id),
                      object.size(), cause);
  };
  if (object.size() < sizeof(ObjectHeader)) return make_damage_error("has no header");
  const auto header = load_unaligned<ObjectHeader>(object.data());
  const size_t table_end = sizeof header + header.block_count * sizeof(BlockEntry);
  size_t offset = table_end + sizeof(uint32_t);
  if (header.magic != kObjectMagic || offset > object.size() ||
      load_unaligned<uint32_t>(object.data() + table_end) !=
          compute_checksum(object.view().substr(0, table_end))) {
    return make_damage_error("has a damaged header");
  }
  if (const uint32_t version = header.version; version != kObjectVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "object {} has version={}, not {}",
                      format_object_key(id), version, kObjectVersion);
  }
  if (view_as_bytes(header) != view_as_bytes(create_header(id, header.block_count))) {
    return make_damage_error("has the header of another key");
  }
  std::vector<ObjectBlock> blocks;
  Lsn lsn = id.begin_lsn;
  for (size_t entry_offset = sizeof header; entry_offset < table_end;
       entry_offset += sizeof(BlockEntry)) {
    const auto entry = load_unaligned<BlockEntry>(object.data() + entry_offset);
    if (entry.stored_bytes == 0 || entry.stored_bytes > entry.log_bytes ||
        entry.log_bytes > kMaxObjectBlockBytes || entry.log_bytes > id.end_lsn - lsn) {
      return make_damage_error(fmt::format("has an invalid block at lsn={}", lsn));
    }
    if (entry.stored_bytes > object.size() - offset) return make_damage_error("is truncated");
    blocks.push_back(
        {lsn, entry.log_bytes, entry.checksum, object.slice(offset, entry.stored_bytes)});
    lsn += entry.log_bytes;
    offset += entry.stored_bytes;
  }
  if (lsn != id.end_lsn) return make_damage_error(fmt::format("ends at lsn={}", lsn));
  if (offset != object.size()) return make_damage_error("has bytes after its last block");
  return blocks;
}

Result<Bytes> read_block(const ObjectBlock& block) {
  Bytes log = block.stored;
  if (log.size() != block.log_bytes) {
    thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
        ZSTD_createDCtx(), ZSTD_freeDCtx);
    const Buffer output(block.log_bytes);
    const size_t size =
        ZSTD_decompressDCtx(context.get(), output.data(), output.size(), log.data(), log.size());
    if (size != block.log_bytes) {
      return make_error(ErrorCode::kCorruption, "the block at lsn={} has no zstd frame of {} bytes",
                        block.begin_lsn, block.log_bytes);
    }
    log = output.share(0, size);
  }
  if (compute_block_checksum(block.begin_lsn, {&log, 1}) != block.checksum) {
    return make_error(ErrorCode::kCorruption, "the block at lsn={} has a wrong checksum",
                      block.begin_lsn);
  }
  return log;
}

Result<std::vector<Bytes>> read_object_log(const ObjectId& id, const Bytes& object) {
  const Result<std::vector<ObjectBlock>> blocks = decode_object(id, object);
  if (!blocks) return make_error(blocks.error());
  std::vector<Bytes> log;
  for (const ObjectBlock& block : *blocks) {
    Result<Bytes> part = read_block(block);
    if (!part) {
      return make_error(part.error().code, "object {}: {}", format_object_key(id),
                        part.error().message);
    }
    log.push_back(std::move(*part));
  }
  return log;
}

}  // namespace walwitness
