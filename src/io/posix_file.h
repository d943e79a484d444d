#pragma once

#include <sys/uio.h>

#include <string>
#include <vector>

#include "io/file_descriptor.h"
#include "walwitness/file_system.h"

namespace walwitness {

/// Returns the error for a failed `operation` on `path`, with the code that File documents, or
/// kUnavailable if no descriptor is free.
tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& path,
                                      int error_number = errno);

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path, bool is_direct)
      : descriptor_(std::move(descriptor)), path_(std::move(path)), is_direct_(is_direct) {}

  Result<size_t> read(uint64_t offset, std::span<char> target) override;
  Status write(uint64_t offset, std::string_view data) override;
  Status sync() override;
  Status allocate(uint64_t size) override;
  Result<uint64_t> get_size() override;

 private:
  friend class FileTransfer;

  FileDescriptor descriptor_;
  std::string path_;
  bool is_direct_;
};

/// The progress of one vectored read or write, which can take several system calls.
class FileTransfer {
 public:
  enum class Direction : uint8_t { kRead, kWrite };

  /// `file` and the memory of `parts` must outlive the transfer.
  FileTransfer(const PosixFile& file, Direction direction, uint64_t offset,
               std::vector<iovec> parts);

  /// Arguments of the next system call.
  int get_descriptor() const { return file_.descriptor_.get(); }
  bool is_write() const { return direction_ == Direction::kWrite; }
  uint64_t get_offset() const { return offset_ + transferred_bytes_; }
  std::span<const iovec> get_parts() const;

  /// Records a call's byte count or negated errno. Returns true if the transfer has ended.
  bool record_result(ssize_t call_result);
  /// Blocks until the transfer has ended.
  void run();
  /// Returns the byte count of a transfer that has ended.
  Result<size_t> get_result() const;

 private:
  const PosixFile& file_;
  Direction direction_;
  uint64_t offset_;
  std::vector<iovec> parts_;
  size_t part_index_ = 0;
  size_t transferred_bytes_ = 0;
  int error_number_ = 0;
};

inline iovec make_iovec(std::string_view data) {
  return {const_cast<char*>(data.data()), data.size()};
}

}  // namespace walwitness
