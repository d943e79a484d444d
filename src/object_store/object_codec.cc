#include "object_store/object_codec.h"

#include <lz4.h>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/cpu_yield.h"
#include "base/record_delta.h"
#include "base/zero_suppression.h"

namespace walwitness {
namespace {

constexpr uint32_t kObjectMagic = 0x424f5757;  // "WWOB"
constexpr uint32_t kObjectVersion = 1;
/// The first byte of a block with record deltas, zero suppression and LZ4.
constexpr char kLz4Tag = 1;
/// A block and its compression's buffers stay in the core's cache.
constexpr size_t kBlockBytes = 128 * kKiB;
/// If the two filters leave at most this share, LZ4 finds little more, and only copies.
constexpr size_t kMaxFilteredPercent = 42;
constexpr int kCopyingLz4Acceleration = 65537;
constexpr size_t kMaxSuppressedBytes =
    get_bitmap_bytes(kMaxObjectBlockBytes) + kMaxObjectBlockBytes;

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

uint32_t compute_block_checksum(Lsn begin_lsn, std::string_view log) {
  return compute_checksum(log, compute_checksum(view_as_bytes(begin_lsn.value)));
}

/// The intermediate results of one thread's compression or decompression.
struct CodecBuffers {
  Buffer deltas{kMaxObjectBlockBytes};
  Buffer suppressed{kMaxSuppressedBytes};
};

const CodecBuffers& get_codec_buffers() {
  thread_local const CodecBuffers buffers;
  return buffers;
}

/// Returns the shorter of `log` and its compressed form.
Bytes compress_log(Lsn begin_lsn, std::string_view log) {
  const auto& [deltas, suppressed] = get_codec_buffers();
  const size_t suppressed_bytes =
      suppress_zeros(encode_record_deltas(begin_lsn.value, log, deltas.data()), suppressed.data());
  const bool is_small = 100 * suppressed_bytes <= kMaxFilteredPercent * log.size();
  char* const output = deltas.data();
  output[0] = kLz4Tag;
  // The result is 0 if the capacity does not suffice.
  const int size = LZ4_compress_fast(
      suppressed.data(), output + 1, static_cast<int>(suppressed_bytes),
      std::max(static_cast<int>(log.size()) - 2, 0), is_small ? kCopyingLz4Acceleration : 1);
  return Bytes(size > 0 ? std::string(output, size + 1) : std::string(log));
}

/// Returns false unless `stored` fills `log`.
bool decompress_log(Lsn begin_lsn, std::string_view stored, std::span<char> log) {
  if (stored.front() != kLz4Tag) return false;
  const auto& [deltas, suppressed] = get_codec_buffers();
  const int size = LZ4_decompress_safe(stored.data() + 1, suppressed.data(),
                                       static_cast<int>(stored.size() - 1), kMaxSuppressedBytes);
  if (size < 0 ||
      !restore_zeros({suppressed.data(), static_cast<size_t>(size)}, {deltas.data(), log.size()}))
    return false;
  decode_record_deltas(begin_lsn.value, {deltas.data(), log.size()}, log.data());
  return true;
}

}  // namespace

std::vector<ObjectBlock> create_blocks(Lsn begin_lsn, std::span<const Bytes> log) {
  std::vector<ObjectBlock> blocks;
  std::string block_log;
  block_log.reserve(kBlockBytes);
  const auto add_block = [&] {
    blocks.push_back({begin_lsn, static_cast<uint32_t>(block_log.size()),
                      compute_block_checksum(begin_lsn, block_log),
                      compress_log(begin_lsn, block_log)});
    begin_lsn += block_log.size();
    block_log.clear();
  };
  for (const Bytes& part : log) {
    for (std::string_view rest = part.view(); !rest.empty();) {
      const std::string_view piece = rest.substr(0, kBlockBytes - block_log.size());
      block_log += piece;
      rest.remove_prefix(piece.size());
      if (block_log.size() < kBlockBytes) continue;
      add_block();
      yield_cpu();
    }
  }
  if (!block_log.empty()) add_block();
  return blocks;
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
    const Buffer output(block.log_bytes);
    if (!decompress_log(block.begin_lsn, log.view(), {output.data(), output.size()})) {
      return make_error(ErrorCode::kCorruption,
                        "the block at lsn={} does not decompress to {} bytes", block.begin_lsn,
                        block.log_bytes);
    }
    log = output.share(0, output.size());
  }
  if (compute_block_checksum(block.begin_lsn, log.view()) != block.checksum) {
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
