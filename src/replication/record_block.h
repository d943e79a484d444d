#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "walwitness/result.h"
#include "walwitness/types.h"

/// A block is the content of a record that holds several payloads, compressed together. See
/// docs/wire-format.md.
namespace walwitness {

/// Is the highest byte of a block's first u32, which is then too large for the payload size that
/// starts another compressed record.
enum class BlockCodec : uint8_t { kStored = 0x80, kLz4, kZstd };

/// Bounds the sum of a block's payloads, and their number.
inline constexpr size_t kMaxBlockBytes = kMiB;

/// Returns true if the content of a compressed record is a block.
bool is_block(std::string_view content);

class BlockEncoder {
 public:
  size_t get_payload_count() const { return sizes_.size(); }
  /// Returns the size of the block without compression, which `encode` never exceeds.
  size_t get_max_size() const { return sizeof(uint32_t) * (1 + sizes_.size()) + payloads_.size(); }

  void add_payload(std::string_view payload);
  /// Writes the block to `target`, returns its size, and starts the next block.
  size_t encode(BlockCodec codec, char* target);
  void free_buffers() { *this = {}; }

 private:
  std::vector<uint32_t> sizes_;
  std::string payloads_;
};

class BlockDecoder {
 public:
  /// Replaces the current block. Requires is_block(content).
  Status decode(std::string_view content);

  size_t get_taken_count() const { return next_index_; }
  bool has_payload() const { return next_index_ < sizes_.size(); }
  /// The result is valid until the next `decode`.
  std::string_view take_payload();

 private:
  std::vector<uint32_t> sizes_;
  /// Never shrinks, so that it is not cleared for each block.
  std::string payloads_;
  size_t next_index_ = 0;
  size_t next_offset_ = 0;
};

}  // namespace walwitness
