#include "io/posix_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "base/check.h"

namespace walwitness {

tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path,
                                      int error_number) {
  ErrorCode code = ErrorCode::kIoError;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kNoSpace;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  // A limit of the process says nothing about the device or the data.
  if (error_number == EMFILE || error_number == ENFILE) code = ErrorCode::kUnavailable;
  return make_error(code, "cannot {} {}: {}", operation, path, describe_errno(error_number));
}

Result<size_t> PosixFile::read(uint64_t offset, std::span<char> target) {
  FileTransfer transfer(*this, FileTransfer::Direction::kRead, offset,
                        {iovec{target.data(), target.size()}});
  transfer.run();
  return transfer.get_result();
}

Status PosixFile::write(uint64_t offset, std::string_view data) {
  FileTransfer transfer(*this, FileTransfer::Direction::kWrite, offset, {make_iovec(data)});
  transfer.run();
  RETURN_IF_ERROR(transfer.get_result());
  return {};
}

Status PosixFile::sync() {
  if (::fdatasync(descriptor_.get()) != 0) return make_file_error("sync", path_);
  return {};
}

Status PosixFile::allocate(uint64_t size) {
  int error_number = size == 0 ? 0 : EINTR;
  while (error_number == EINTR) error_number = ::posix_fallocate(descriptor_.get(), 0, size);
  if (error_number == 0) return {};
  return make_file_error(fmt::format("allocate size={} bytes for", size), path_, error_number);
}

Result<uint64_t> PosixFile::get_size() {
  struct stat attributes{};
  if (::fstat(descriptor_.get(), &attributes) != 0) return make_file_error("stat", path_);
  return static_cast<uint64_t>(attributes.st_size);
}

FileTransfer::FileTransfer(const PosixFile& file, Direction direction, uint64_t offset,
                           std::vector<iovec> parts)
    : file_(file), direction_(direction), offset_(offset), parts_(std::move(parts)) {
  std::erase_if(parts_, [](const iovec& part) { return part.iov_len == 0; });
}

std::span<const iovec> FileTransfer::get_parts() const {
  return std::span(parts_).subspan(part_index_,
                                   std::min<size_t>(parts_.size() - part_index_, IOV_MAX));
}

bool FileTransfer::record_result(ssize_t call_result) {
  if (call_result == -EINTR) return false;
  if (call_result <= 0) {
    const bool is_stalled = call_result == 0 && is_write() && !parts_.empty();
    error_number_ = is_stalled ? EIO : -call_result;
    return true;
  }
  transferred_bytes_ += call_result;
  for (size_t remaining_bytes = call_result; remaining_bytes > 0;) {
    iovec& part = parts_[part_index_];
    const size_t byte_count = std::min(remaining_bytes, part.iov_len);
    part = {static_cast<char*>(part.iov_base) + byte_count, part.iov_len - byte_count};
    remaining_bytes -= byte_count;
    if (part.iov_len == 0) ++part_index_;
  }
  // A direct read that stops inside a block reached the end of the file, and cannot be continued.
  const bool is_at_end = !is_write() && file_.is_direct_ && call_result % Buffer::kAlignment != 0;
  return is_at_end || part_index_ == parts_.size();
}

void FileTransfer::run() {
  const auto transfer_parts = is_write() ? ::pwritev : ::preadv;
  for (bool has_ended = false; !has_ended;) {
    const std::span<const iovec> parts = get_parts();
    has_ended = record_result(
        fold_errno(transfer_parts(get_descriptor(), parts.data(), parts.size(), get_offset())));
  }
}

Result<size_t> FileTransfer::get_result() const {
  if (error_number_ == 0) return transferred_bytes_;
  return make_file_error(
      fmt::format("{} at offset={} of", is_write() ? "write" : "read", get_offset()), file_.path_,
      error_number_);
}

}  // namespace walwitness
