#pragma once

#include <set>

#include "journal/format.h"

namespace walwitness::journal {

/// The offsets of blocks whose reads failed with kIoError. A later read may succeed, so their
/// content is unknown rather than lost.
class UnreadableBlocks {
 public:
  void add_block(uint64_t offset) { offsets_.insert(offset); }
  /// Returns true if one of them overlaps the range.
  bool overlaps(uint64_t offset, uint64_t size) const {
    const auto block = offsets_.lower_bound(align_down(offset));
    return size > 0 && block != offsets_.end() && *block < offset + size;
  }

 private:
  std::set<uint64_t> offsets_;
};

/// Buffered, blocking reads at rising offsets of a file that was opened for direct I/O. After an
/// I/O error it reads each block by itself, and returns zeros for those that fail repeatedly.
class BlockReader {
 public:
  BlockReader(File& file, uint64_t read_ahead_bytes)
      : file_(file), read_ahead_bytes_(read_ahead_bytes) {}

  /// `offset` is block-aligned. The result is shorter than `size` only at the end of the file, and
  /// is valid until the next call.
  Result<std::string_view> read(uint64_t offset, uint64_t size);
  const UnreadableBlocks& get_unreadable_blocks() const { return unreadable_blocks_; }

 private:
  Result<size_t> read_blocks(uint64_t offset, std::span<char> target);

  File& file_;
  uint64_t read_ahead_bytes_;
  Buffer buffer_;
  uint64_t buffer_offset_ = 0;
  std::string_view content_;
  UnreadableBlocks unreadable_blocks_;
};

/// Succeeds if the first block of `file` can be read. Blocks.
Status check_readable(File& file);

/// Opens a file for direct reads. Returns nullptr if it does not exist.
Result<std::shared_ptr<File>> open_existing_file(FileSystem& file_system, const std::string& path,
                                                 bool is_read_only);

}  // namespace walwitness::journal
