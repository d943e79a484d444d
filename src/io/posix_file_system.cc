#include "io/posix_file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/check.h"
#include "io/posix_file.h"

namespace walwitness {
namespace {

Result<FileDescriptor> open_descriptor(const std::string& path, int flags) {
  FileDescriptor descriptor(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!descriptor.is_open()) return make_file_error("open", path);
  return descriptor;
}

Status lock_descriptor(const FileDescriptor& descriptor, const std::string& path) {
  // A killed process can hold its lock briefly after it was reaped, until its memory is unmapped.
  constexpr int kAttemptCount = 100;
  constexpr std::chrono::milliseconds kRetryDelay(10);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_file_error("lock", path);
    std::this_thread::sleep_for(kRetryDelay);
  }
  return make_error(ErrorCode::kAlreadyExists, "{} is locked by another process", path);
}

class MappedMemory final : public SharedMemory {
 public:
  MappedMemory(FileDescriptor descriptor, std::span<char> data)
      : descriptor_(std::move(descriptor)), data_(data) {}
  ~MappedMemory() override { ::munmap(data_.data(), data_.size()); }

  std::span<char> get_data() override { return data_; }

 private:
  /// Holds the lock.
  FileDescriptor descriptor_;
  std::span<char> data_;
};

Status validate_shared_memory_file(const FileDescriptor& descriptor, const std::string& path) {
  struct statfs volume{};
  struct stat attributes{};
  if (::fstatfs(descriptor.get(), &volume) != 0 || ::fstat(descriptor.get(), &attributes) != 0) {
    return make_file_error("stat", path);
  }
  if (volume.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not on tmpfs", path);
  }
  if (attributes.st_uid != ::geteuid()) {
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to uid={}, expected uid={}", path,
                      attributes.st_uid, ::geteuid());
  }
  return {};
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    const int flags = (options.read_only ? O_RDONLY : O_RDWR) | (options.create ? O_CREAT : 0) |
                      (options.direct ? O_DSYNC : 0);
    ASSIGN_OR_RETURN(FileDescriptor descriptor, open_descriptor(path, flags));
    // EINVAL: the file system has no direct I/O (tmpfs before Linux 6.6). O_DSYNC still applies.
    if (options.direct && ::fcntl(descriptor.get(), F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
      return make_file_error("enable direct I/O on", path);
    }
    if (options.lock) RETURN_IF_ERROR(lock_descriptor(descriptor, path));
    return std::make_shared<PosixFile>(std::move(descriptor), path, options.direct);
  }

  Status create_directories(const std::string& path) override {
    std::filesystem::path directory = ".";
    for (const std::filesystem::path& component : std::filesystem::path(path)) {
      const std::filesystem::path parent = std::exchange(directory, directory / component);
      if (::mkdir(directory.c_str(), 0700) == 0) {
        RETURN_IF_ERROR(sync_directory(parent));
      } else if (errno != EEXIST) {
        return make_file_error("create directory", directory);
      }
    }
    RETURN_IF_ERROR(open_descriptor(path, O_PATH | O_DIRECTORY));
    return {};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return make_file_error("list directory", path, error.value());
    std::ranges::sort(names);
    return names;
  }

  Status rename_file(const std::string& from_path, const std::string& to_path) override {
    if (::rename(from_path.c_str(), to_path.c_str()) == 0) return {};
    const int error_number = errno;
    return make_file_error(fmt::format("rename {} to", from_path), to_path, error_number);
  }

  Status remove_file(const std::string& path) override {
    if (::unlink(path.c_str()) != 0) return make_file_error("remove", path);
    return {};
  }

  Status sync_directory(const std::string& path) override {
    ASSIGN_OR_RETURN(const FileDescriptor directory, open_descriptor(path, O_RDONLY | O_DIRECTORY));
    if (::fsync(directory.get()) != 0) return make_file_error("sync directory", path);
    return {};
  }

  Result<uint64_t> get_available_bytes(const std::string& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) return make_file_error("query the available space of", path, error.value());
    return space.available;
  }

  Result<std::unique_ptr<SharedMemory>> map_shared_memory(const std::string& path,
                                                          size_t size) override {
    ASSIGN_OR_RETURN(FileDescriptor file, open_descriptor(path, O_RDWR | O_CREAT | O_NOFOLLOW));
    RETURN_IF_ERROR(validate_shared_memory_file(file, path));
    RETURN_IF_ERROR(lock_descriptor(file, path));
    // Reserved pages cannot raise SIGBUS when the tmpfs fills up.
    if (::fallocate(file.get(), 0, 0, size) != 0) return make_file_error("allocate", path);
    void* memory = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (memory == MAP_FAILED) return make_file_error("map", path);
    return std::make_unique<MappedMemory>(std::move(file),
                                          std::span(static_cast<char*>(memory), size));
  }
};

}  // namespace

FileSystem& get_posix_file_system() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace walwitness
