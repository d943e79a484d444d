#include "client/checkpoint_format.h"

#include <array>

#include "base/check.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/fill_buffer.h"

namespace walwitness {
namespace {

struct Preamble {
  std::array<char, 8> magic = {'W', 'W', 'C', 'K', 'P', 'T', '\r', '\n'};
  uint32_t version = kCheckpointVersion;
  /// CRC-32C of the preceding fields.
  uint32_t checksum = 0;
};

struct BlockHeader {
  /// CRC-32C of the other fields and the content, continued from the preceding checksum, so that a
  /// missing, repeated or reordered block is detected.
  uint32_t checksum = 0;
  uint32_t kind = 0;
  uint32_t content_size = 0;
};

constexpr uint32_t kHeaderBlock = 1;
constexpr uint32_t kChunkBlock = 2;
constexpr uint32_t kEndBlock = 3;

uint32_t compute_preamble_checksum(const Preamble& preamble) {
  return compute_checksum(view_as_bytes(preamble).substr(0, offsetof(Preamble, checksum)));
}

uint32_t compute_block_checksum(const BlockHeader& header, std::string_view content,
                                uint32_t preceding_checksum) {
  const std::string_view fields = view_as_bytes(header).substr(sizeof header.checksum);
  return compute_checksum(content, compute_checksum(fields, preceding_checksum));
}

}  // namespace

bool contains_checkpoint(const History& history, const CheckpointHeader& header) {
  return find_divergence(history, header.history) >= header.applied_lsn;
}

CheckpointEncoder::CheckpointEncoder(const CheckpointHeader& header,
                                     std::unique_ptr<Snapshot> snapshot)
    : snapshot_(std::move(snapshot)) {
  Preamble preamble;
  checksum_ = preamble.checksum = compute_preamble_checksum(preamble);
  output_ = view_as_bytes(preamble);
  append_block(kHeaderBlock, encode_struct(header));
}

std::string_view CheckpointEncoder::encode_part(size_t max_bytes) {
  if (snapshot_ && output_offset_ == output_.size()) {
    output_.clear();
    output_offset_ = 0;
    if (const std::optional<std::string> chunk = snapshot_->read_chunk(); !chunk) {
      append_block(kEndBlock, {});
      snapshot_.reset();
    } else if (!chunk->empty()) {
      append_block(kChunkBlock, *chunk);
    }
  }
  const std::string_view part = std::string_view(output_).substr(output_offset_, max_bytes);
  output_offset_ += part.size();
  return part;
}

void CheckpointEncoder::append_block(uint32_t kind, std::string_view content) {
  // An unreadable checkpoint would replace a good one, and release the log that it covers.
  CHECK(content.size() <= kMaxChunkBytes, "snapshot chunk has size={}; the limit is {}",
        content.size(), kMaxChunkBytes);
  BlockHeader header{.kind = kind, .content_size = static_cast<uint32_t>(content.size())};
  checksum_ = header.checksum = compute_block_checksum(header, content, checksum_);
  output_.append(view_as_bytes(header)).append(content);
}

Status CheckpointParser::parse(std::string_view data) {
  while (!is_complete_) {
    ASSIGN_OR_RETURN(const size_t size, get_expected_size());
    if (buffer_.size() == size) {
      RETURN_IF_ERROR(parsed_bytes_ == 0 ? parse_preamble() : parse_block());
      parsed_bytes_ += size;
      buffer_.clear();
    } else if (!fill_buffer(buffer_, size, data)) {
      break;
    }
  }
  return {};
}

Result<size_t> CheckpointParser::get_expected_size() const {
  if (parsed_bytes_ == 0) return sizeof(Preamble);
  if (buffer_.size() < sizeof(BlockHeader)) return sizeof(BlockHeader);
  const size_t content_size = load_unaligned<BlockHeader>(buffer_.data()).content_size;
  if (content_size > kMaxChunkBytes) {
    return make_error(ErrorCode::kCorruption, "block at offset={} has size={}; the limit is {}",
                      parsed_bytes_, content_size, kMaxChunkBytes);
  }
  return sizeof(BlockHeader) + content_size;
}

Status CheckpointParser::parse_preamble() {
  const auto preamble = load_unaligned<Preamble>(buffer_.data());
  checksum_ = compute_preamble_checksum(preamble);
  if (preamble.magic != Preamble().magic || preamble.checksum != checksum_) {
    return make_error(ErrorCode::kCorruption, "the preamble has a wrong magic or checksum");
  }
  if (preamble.version != kCheckpointVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "checkpoint has version={}, expected {}",
                      preamble.version, kCheckpointVersion);
  }
  return {};
}

Status CheckpointParser::parse_block() {
  const auto block = load_unaligned<BlockHeader>(buffer_.data());
  const std::string_view content = std::string_view(buffer_).substr(sizeof block);
  checksum_ = compute_block_checksum(block, content, checksum_);
  if (block.checksum != checksum_) {
    return make_error(ErrorCode::kCorruption,
                      "block at offset={} has checksum={:#010x}, expected {:#010x}", parsed_bytes_,
                      block.checksum, checksum_);
  }
  if (has_header_ && block.kind == kChunkBlock) return handlers_.on_chunk(content);
  if (has_header_ && block.kind == kEndBlock) {
    is_complete_ = true;
    return {};
  }
  if (!has_header_ && block.kind == kHeaderBlock) {
    has_header_ = true;
    const Result<CheckpointHeader> header = decode_struct<CheckpointHeader>(content);
    if (header && is_valid_history(header->history)) return handlers_.on_header(*header);
  }
  return make_error(ErrorCode::kCorruption,
                    "block at offset={} with kind={} is malformed or out of order", parsed_bytes_,
                    block.kind);
}

}  // namespace walwitness
