#include "object_store/directory_store.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "base/check.h"
#include "base/cpu_yield.h"
#include "io/local_files.h"
#include "io/posix_file.h"
#include "object_store/store_marker.h"

namespace walwitness {
namespace {

namespace filesystem = std::filesystem;

/// No key has a segment that starts like this.
constexpr std::string_view kTemporaryPrefix = ".upload-";
/// A listing removes the older temporary files, which a crash has left.
constexpr auto kMaxTemporaryAge = std::chrono::hours(1);
/// A put starts again if a concurrent remove deletes its empty directory.
constexpr int kMaxPutAttemptCount = 32;
/// Progress is recorded after each transfer of this size.
constexpr size_t kTransferBytes = 256 * kKiB;

/// Keeps kNotFound for a missing object.
Error convert_path_error(Error error) {
  if (error.code == ErrorCode::kNotFound) error.code = ErrorCode::kUnavailable;
  return error;
}

Status write_parts(RequestMonitor& monitor, const std::string& path, FileDescriptor descriptor,
                   const std::vector<Bytes>& parts) {
  const int raw_descriptor = descriptor.get();
  PosixFile file(std::move(descriptor), path, /*is_direct=*/false);
  uint64_t offset = 0;
  for (const Bytes& part : parts) {
    for (size_t index = 0; index < part.size(); index += kTransferBytes) {
      if (monitor.is_cancelled()) return make_error(ErrorCode::kTimeout, "cancelled");
      RETURN_IF_ERROR(file.write(offset + index, part.view().substr(index, kTransferBytes)));
      monitor.record_progress();
      yield_cpu();
    }
    offset += part.size();
  }
  RETURN_IF_ERROR(file.sync());
  monitor.record_progress();
  // A backlog is read once, hours later, and would displace the rest of the page cache.
  ::posix_fadvise(raw_descriptor, 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

/// Gives the file at `temporary_path` the name `path`.
Status publish_file(const std::string& temporary_path, const std::string& path, PutMode mode) {
  // NFS has no RENAME_NOREPLACE.
  const auto set_name = mode == PutMode::kCreate ? ::link : ::rename;
  if (set_name(temporary_path.c_str(), path.c_str()) == 0) return {};
  if (errno == EEXIST) return make_error(ErrorCode::kAlreadyExists, "the object exists");
  return make_file_error("create", path);
}

class DirectoryStore final : public BlockingStore {
 public:
  DirectoryStore(std::string root_directory, size_t max_page_object_count)
      : root_(std::move(root_directory)), max_page_object_count_(max_page_object_count) {}

  Status put_object(RequestMonitor& monitor, const std::string& key,
                    const std::vector<Bytes>& parts, PutMode mode) override {
    for (int attempt_count = 1;; ++attempt_count) {
      RETURN_IF_ERROR(check_mounted(key));
      const Status status = write_object(monitor, key, parts, mode);
      // After an unmount during the write, the object is below the mount point.
      if (status) return check_mounted(key);
      if (status.error().code != ErrorCode::kNotFound || attempt_count == kMaxPutAttemptCount)
        return make_error(convert_path_error(status.error()));
    }
  }

  Result<Bytes> get_object(RequestMonitor& monitor, const std::string& key) override {
    Result<Bytes> object = read_object(monitor, key);
    if (object || object.error().code != ErrorCode::kNotFound) return object;
    // An NFS client may have cached the absence of a name that another host has created since.
    // Opening a directory revalidates its entries.
    for (const std::string& directory : list_parents(key)) {
      const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
    }
    RETURN_IF_ERROR(check_mounted(key));
    object = read_object(monitor, key);
    if (!object) RETURN_IF_ERROR(check_mounted(key));
    return object;
  }

  /// The continuation token is the last key of the previous page.
  Result<ObjectPage> list_objects(RequestMonitor& monitor, const std::string& prefix,
                                  const std::string& continuation_token) override {
    RETURN_IF_ERROR(check_mounted(prefix));
    ObjectPage page;
    RETURN_IF_ERROR(add_objects(monitor, prefix, continuation_token, page.objects));
    if (page.objects.size() == max_page_object_count_) {
      page.continuation_token = page.objects.back().key;
    }
    return page;
  }

  /// Syncs nothing: an object that a crash brings back is found by a later listing.
  Status remove_object(RequestMonitor&, const std::string& key) override {
    RETURN_IF_ERROR(check_mounted(key));
    const std::string path = get_path(key);
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return make_file_error("remove", path);
    yield_cpu();
    std::vector<std::string> parents = list_parents(key);
    while (parents.size() > 1 && ::rmdir(parents.back().c_str()) == 0) parents.pop_back();
    return {};
  }

 private:
  std::string get_path(std::string_view key) const { return fmt::format("{}/{}", root_, key); }

  /// Returns the directories that contain `key`, from the root on.
  std::vector<std::string> list_parents(std::string_view key) const {
    std::vector<std::string> parents{root_};
    for (size_t index = 0; index < key.size(); ++index) {
      if (key[index] == '/') parents.push_back(get_path(key.substr(0, index)));
    }
    return parents;
  }

  Status check_mounted(std::string_view key) const {
    if (::access(get_path(kStoreMarkerKey).c_str(), F_OK) == 0) return {};
    if (errno == ENOENT && ::access(root_.c_str(), F_OK) == 0) {
      if (key.find('/') == std::string_view::npos) return {};
      return make_error(ErrorCode::kUnavailable,
                        "directory {} has no file '{}'; check that its file system is mounted",
                        root_, kStoreMarkerKey);
    }
    if (errno != ENOENT) return make_file_error("access", root_);
    return make_error(ErrorCode::kInvalidArgument,
                      "directory {} does not exist; create it, or mount its file system", root_);
  }

  Status write_object(RequestMonitor& monitor, const std::string& key,
                      const std::vector<Bytes>& parts, PutMode mode) const {
    const std::vector<std::string> parents = list_parents(key);
    for (size_t index = 1; index < parents.size(); ++index) {
      if (::mkdir(parents[index].c_str(), 0700) != 0 && errno != EEXIST) {
        return make_file_error("create directory", parents[index]);
      }
    }
    std::random_device random;
    const std::string temporary_path =
        fmt::format("{}/{}{:08x}{:08x}", parents.back(), kTemporaryPrefix, random(), random());
    FileDescriptor descriptor(
        ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!descriptor.is_open()) return make_file_error("create", temporary_path);
    Status status = write_parts(monitor, temporary_path, std::move(descriptor), parts);
    if (status) status = publish_file(temporary_path, get_path(key), mode);
    if (!status || mode == PutMode::kCreate) ::unlink(temporary_path.c_str());
    RETURN_IF_ERROR(status);
    // Another thread or host may have created a parent, and not have synced it yet.
    for (const std::string& directory : parents) {
      RETURN_IF_ERROR(sync_path(directory));
      monitor.record_progress();
    }
    return {};
  }

  Result<Bytes> read_object(RequestMonitor& monitor, const std::string& key) const {
    const std::string path = get_path(key);
    FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor.is_open()) return make_file_error("open", path);
    PosixFile file(std::move(descriptor), path, /*is_direct=*/false);
    ASSIGN_OR_RETURN(const uint64_t size, file.get_size().map_error(convert_path_error));
    if (size > kMaxObjectBytes) {
      return make_error(ErrorCode::kCorruption, "size={} exceeds the limit of {} bytes", size,
                        kMaxObjectBytes);
    }
    const Buffer buffer(size);
    for (size_t offset = 0; offset < size; offset += kTransferBytes) {
      const std::span target(buffer.data() + offset, std::min(kTransferBytes, size - offset));
      // A page fault inside `read` would take the process's mmap lock, which lanes need too.
      std::ranges::fill(target, 0);
      ASSIGN_OR_RETURN(const size_t read_bytes,
                       file.read(offset, target).map_error(convert_path_error));
      if (read_bytes < target.size()) {
        return make_error(ErrorCode::kIoError, "{} ends before its size={}", path, size);
      }
      monitor.record_progress();
      yield_cpu();
    }
    return buffer.share(0, size);
  }

  /// Returns the sorted keys of the files in the directory `prefix`, and the prefixes of its
  /// subdirectories. Removes abandoned temporary files.
  Result<std::vector<std::string>> list_entries(RequestMonitor& monitor,
                                                const std::string& prefix) const {
    std::vector<std::string> entries;
    std::error_code error;
    for (filesystem::directory_iterator entry(get_path(prefix), error), end; !error && entry != end;
         entry.increment(error)) {
      monitor.record_progress();
      const std::string name = entry->path().filename();
      std::error_code entry_error;
      if (validate_object_key(prefix + name)) {
        entries.push_back(prefix + name + (entry->is_directory(entry_error) ? "/" : ""));
      } else if (name.starts_with(kTemporaryPrefix) &&
                 entry->last_write_time(entry_error) <
                     filesystem::file_time_type::clock::now() - kMaxTemporaryAge) {
        filesystem::remove(entry->path(), entry_error);
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_file_error("list directory", get_path(prefix), error.value());
    }
    std::ranges::sort(entries);
    return entries;
  }

  /// Appends the objects above `last_key` in the order of their keys, until the page is full.
  Status add_objects(RequestMonitor& monitor, const std::string& prefix,
                     const std::string& last_key, std::vector<ListedObject>& objects) const {
    ASSIGN_OR_RETURN(const std::vector<std::string> entries, list_entries(monitor, prefix));
    for (const std::string& entry : entries) {
      if (objects.size() == max_page_object_count_) break;
      if (entry.ends_with('/')) {
        if (entry < last_key && !last_key.starts_with(entry)) continue;
        RETURN_IF_ERROR(add_objects(monitor, entry, last_key, objects));
      } else if (entry > last_key) {
        const std::string path = get_path(entry);
        if (struct stat attributes{}; ::stat(path.c_str(), &attributes) == 0) {
          objects.push_back({entry, static_cast<uint64_t>(attributes.st_size)});
        } else if (errno != ENOENT) {
          return make_file_error("stat", path);
        }
        monitor.record_progress();
      }
    }
    return {};
  }

  const std::string root_;
  const size_t max_page_object_count_;
};

}  // namespace

std::unique_ptr<BlockingStore> create_directory_store(std::string root_directory,
                                                      size_t max_page_object_count) {
  return std::make_unique<DirectoryStore>(std::move(root_directory), max_page_object_count);
}

}  // namespace walwitness
