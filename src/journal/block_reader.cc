#include "journal/block_reader.h"

#include <cstring>

#include "base/check.h"

namespace walwitness::journal {
namespace {

/// Page faults would otherwise dominate the read of a large manifest; see journal/recovery.md.
Buffer allocate_buffer(uint64_t size) {
  return size >= 16 * kMiB ? Buffer::allocate_huge_pages(size) : Buffer(size);
}

constexpr int kReadAttemptCount = 3;

bool is_io_error(const Result<size_t>& result) {
  return !result && result.error().code == ErrorCode::kIoError;
}

Result<size_t> read_block(File& file, uint64_t offset, char* target) {
  for (int attempt = 1;; ++attempt) {
    Result<size_t> read_bytes = file.read(offset, {target, kBlockBytes});
    if (!is_io_error(read_bytes) || attempt == kReadAttemptCount) return read_bytes;
  }
}

}  // namespace

Status check_readable(File& file) {
  const Buffer block(kBlockBytes);
  RETURN_IF_ERROR(read_block(file, 0, block.data()));
  return {};
}

Result<size_t> BlockReader::read_blocks(uint64_t offset, std::span<char> target) {
  if (Result<size_t> read_bytes = file_.read(offset, target); !is_io_error(read_bytes)) {
    return read_bytes;
  }
  for (size_t position = 0; position < target.size(); position += kBlockBytes) {
    const Result<size_t> read_bytes = read_block(file_, offset + position, &target[position]);
    if (is_io_error(read_bytes)) {
      std::memset(&target[position], 0, kBlockBytes);
      unreadable_blocks_.add_block(offset + position);
      continue;
    }
    RETURN_IF_ERROR(read_bytes);
    if (*read_bytes < kBlockBytes) return position + *read_bytes;
  }
  return target.size();
}

Result<std::string_view> BlockReader::read(uint64_t offset, uint64_t size) {
  const bool is_start_buffered =
      offset >= buffer_offset_ && offset - buffer_offset_ < content_.size();
  const std::string_view buffered =
      is_start_buffered ? content_.substr(offset - buffer_offset_) : std::string_view();
  if (size <= buffered.size()) return buffered.substr(0, size);

  const uint64_t target_bytes = align_up(size) + read_ahead_bytes_;
  const uint64_t kept_bytes = align_down(buffered.size());
  const Buffer target = buffer_.size() >= target_bytes ? buffer_ : allocate_buffer(target_bytes);
  if (kept_bytes > 0) std::memmove(target.data(), buffered.data(), kept_bytes);
  buffer_ = target;
  buffer_offset_ = offset;
  content_ = {};
  ASSIGN_OR_RETURN(
      const size_t read_bytes,
      read_blocks(offset + kept_bytes, {target.data() + kept_bytes, target_bytes - kept_bytes}));
  content_ = {target.data(), kept_bytes + read_bytes};
  return content_.substr(0, size);
}

Result<std::shared_ptr<File>> open_existing_file(FileSystem& file_system, const std::string& path,
                                                 bool is_read_only) {
  auto file = file_system.open_file(path, {.read_only = is_read_only, .direct = true});
  if (!file && file.error().code == ErrorCode::kNotFound) return nullptr;
  return file;
}

}  // namespace walwitness::journal
