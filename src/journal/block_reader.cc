#include "journal/block_reader.h"

#include <cstring>

#include "base/check.h"

namespace walwitness::journal {
namespace {

/// Page faults would otherwise dominate the read of a large manifest; see journal/recovery.md.
Buffer allocate_buffer(uint64_t size) {
  return size >= 16 * kMiB ? Buffer::allocate_huge_pages(size) : Buffer(size);
}

}  // namespace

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
      file_.read(offset + kept_bytes, {target.data() + kept_bytes, target_bytes - kept_bytes}));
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
