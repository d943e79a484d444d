#pragma once

#include "journal/format.h"

namespace walwitness::journal {

/// Buffered, blocking reads at rising offsets of a file that was opened for direct I/O.
class BlockReader {
 public:
  BlockReader(File& file, uint64_t read_ahead_bytes)
      : file_(file), read_ahead_bytes_(read_ahead_bytes) {}

  /// `offset` is block-aligned. The result is shorter than `size` only at the end of the file, and
  /// is valid until the next call.
  Result<std::string_view> read(uint64_t offset, uint64_t size);

 private:
  File& file_;
  uint64_t read_ahead_bytes_;
  Buffer buffer_;
  uint64_t buffer_offset_ = 0;
  std::string_view content_;
};

/// Opens a file for direct reads. Returns nullptr if it does not exist.
Result<std::shared_ptr<File>> open_existing_file(FileSystem& file_system, const std::string& path,
                                                 bool is_read_only);

}  // namespace walwitness::journal
