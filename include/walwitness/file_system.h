#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "walwitness/bytes.h"
#include "walwitness/result.h"

namespace walwitness {

struct OpenOptions {
  /// Creates a missing file with mode 0600. The name is durable only after sync_directory.
  bool create = false;
  bool read_only = false;
  /// O_DIRECT | O_DSYNC: a completed write is durable. Offsets, sizes and memory must be aligned
  /// to Buffer::kAlignment. Without it, a write is durable only after sync.
  bool direct = false;
  /// Takes an exclusive lock. Fails with kAlreadyExists if the file is locked.
  bool lock = false;
};

/// An open file. Every method blocks and is thread-safe; EventLoop has the asynchronous forms.
/// A full file system gives kNoSpace, and any other failure kIoError.
class File {
 public:
  virtual ~File() = default;
  /// Returns the byte count, which is below target.size() only at the end of the file.
  virtual Result<size_t> read(uint64_t offset, std::span<char> target) = 0;
  virtual Status write(uint64_t offset, std::string_view data) = 0;
  virtual Status sync() = 0;
  /// Reserves disk space and extends the file to `size` bytes. New bytes read as zero.
  virtual Status allocate(uint64_t size) = 0;
  virtual Result<uint64_t> get_size() = 0;
};

/// A locked, memory-mapped file on tmpfs: stores survive a process crash, but not a reboot.
class SharedMemory {
 public:
  virtual ~SharedMemory() = default;
  virtual std::span<char> get_data() = 0;
};

/// Every method blocks and is thread-safe. A missing path gives kNotFound.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) = 0;
  /// Durably creates `path` and its missing parents, with mode 0700.
  virtual Status create_directories(const std::string& path) = 0;
  /// Returns the sorted entry names.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status rename_file(const std::string& from_path, const std::string& to_path) = 0;
  virtual Status remove_file(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  virtual Result<uint64_t> get_available_bytes(const std::string& path) = 0;
  /// Maps `path`, creating it with `size` zero bytes if it is missing. Fails if `path` is not on
  /// tmpfs, belongs to another user or is mapped by another process.
  virtual Result<std::unique_ptr<SharedMemory>> map_shared_memory(const std::string& path,
                                                                  size_t size) = 0;
};

}  // namespace walwitness
