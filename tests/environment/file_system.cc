#include "tests/environment/file_system.h"

#include <algorithm>
#include <filesystem>

#include "base/check.h"

namespace walwitness::simulation {
namespace {

std::string normalize_path(const std::string& path) {
  std::string normal = (std::filesystem::path("/") / path).lexically_normal();
  if (normal.size() > 1 && normal.back() == '/') normal.pop_back();
  return normal;
}

Status check_alive(const Process& process) {
  if (!process.is_alive()) return make_error(ErrorCode::kIoError, "the process has crashed");
  return {};
}

Status begin_mutation(Process& process) {
  RETURN_IF_ERROR(check_alive(process));
  process.run_in_process([&] { process.get_machine().get_disk().count_mutation(); });
  return check_alive(process);
}

Status check_descriptor_limit(const Disk& disk) {
  if (!disk.options.is_at_descriptor_limit) return {};
  return make_error(ErrorCode::kUnavailable, "too many open files");
}

class DiskFile final : public File {
 public:
  DiskFile(Process& process, std::shared_ptr<Inode> inode, OpenOptions options)
      : process_(process),
        disk_(process.get_machine().get_disk()),
        inode_(std::move(inode)),
        options_(options) {}
  ~DiskFile() override {
    if (options_.lock && process_.is_alive()) disk_.unlock(*inode_);
  }

  Result<size_t> read(uint64_t offset, std::span<char> target) override {
    RETURN_IF_ERROR(check_alive(process_));
    check_alignment(offset, {target.data(), target.size()});
    return disk_.read(*inode_, offset, target);
  }

  Status write(uint64_t offset, std::string_view data) override {
    RETURN_IF_ERROR(check_writable());
    check_alignment(offset, data);
    // The write is in flight while the mutation trigger runs, so a power loss can tear it.
    const uint64_t write_id =
        disk_.start_write({&process_, inode_, offset, {Bytes(std::string(data))}, options_.direct});
    RETURN_IF_ERROR(begin_mutation(process_));
    return disk_.finish_write(write_id);
  }

  void start_write(Loop& loop, uint64_t offset, std::vector<Bytes> parts, Callback<void> on_done) {
    if (const Status status = check_writable(); !status) {
      return loop.post([=] { on_done(status); });
    }
    uint64_t size = 0;
    for (const Bytes& part : parts) {
      check_alignment(offset, part.view());
      size += part.size();
    }
    const uint64_t write_id =
        disk_.start_write({&process_, inode_, offset, std::move(parts), options_.direct});
    loop.get_world().schedule(
        disk_.schedule_transfer(loop.get_time(), size, true),
        [&loop, &disk = disk_, write_id, on_done = std::move(on_done)] {
          if (!begin_mutation(loop.get_process())) return;
          loop.post([on_done, status = disk.finish_write(write_id)] { on_done(status); });
        });
  }

  Status sync() override {
    RETURN_IF_ERROR(begin_mutation(process_));
    return disk_.sync(*inode_);
  }

  Status allocate(uint64_t size) override {
    RETURN_IF_ERROR(check_writable());
    RETURN_IF_ERROR(begin_mutation(process_));
    return disk_.allocate(*inode_, size);
  }

  Result<uint64_t> get_size() override { return inode_->get_size(); }

 private:
  Status check_writable() const {
    if (options_.read_only) return make_error(ErrorCode::kIoError, "the file is open read-only");
    return check_alive(process_);
  }

  void check_alignment(uint64_t offset, std::string_view data) const {
    const auto address = reinterpret_cast<uintptr_t>(data.data());
    CHECK(!options_.direct || data.empty() ||
              (offset | data.size() | address) % Buffer::kAlignment == 0,
          "direct I/O with offset={}, size={} and address={:#x} is not aligned", offset,
          data.size(), address);
  }

  Process& process_;
  Disk& disk_;
  std::shared_ptr<Inode> inode_;
  OpenOptions options_;
};

class Mapping final : public SharedMemory {
 public:
  Mapping(Process& process, std::string path, std::shared_ptr<std::string> content)
      : process_(process), path_(std::move(path)), content_(std::move(content)) {}
  ~Mapping() override {
    auto& tmpfs = process_.get_machine().get_tmpfs();
    const auto file = tmpfs.find(path_);
    if (file != tmpfs.end() && file->second.content == content_) {
      file->second.mapping_process = nullptr;
    }
  }

  std::span<char> get_data() override { return *content_; }

 private:
  Process& process_;
  std::string path_;
  std::shared_ptr<std::string> content_;
};

class ProcessFileSystem final : public FileSystem {
 public:
  explicit ProcessFileSystem(Process& process)
      : process_(process), disk_(process.get_machine().get_disk()) {}

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override {
    RETURN_IF_ERROR(check_alive(process_));
    RETURN_IF_ERROR(check_descriptor_limit(disk_));
    const std::string file_path = normalize_path(path);
    if (const auto& tmpfs = process_.get_machine().get_tmpfs(); tmpfs.contains(file_path)) {
      CHECK(options.read_only, "path={} is on tmpfs, which is written only through a mapping",
            path);
      auto copy = std::make_shared<Inode>();
      copy->write(0, *tmpfs.at(file_path).content);
      return std::make_shared<DiskFile>(process_, std::move(copy), options);
    }
    if (options.create && !disk_.find_inode(file_path)) {
      RETURN_IF_ERROR(check_directory(get_parent_path(file_path)));
      RETURN_IF_ERROR(begin_mutation(process_));
      disk_.change_name("", file_path);
    }
    RETURN_IF_ERROR(check_file(file_path));
    std::shared_ptr<Inode> inode = disk_.find_inode(file_path);
    if (inode->is_unopenable) return make_error(ErrorCode::kIoError, "cannot open {}", path);
    if (options.lock && !disk_.try_lock(*inode, process_)) {
      return make_error(ErrorCode::kAlreadyExists, "file {} is locked", path);
    }
    return std::make_shared<DiskFile>(process_, std::move(inode), options);
  }

  Status create_directories(const std::string& path) override {
    RETURN_IF_ERROR(check_alive(process_));
    for (std::string directory = normalize_path(path); directory != "/";
         directory = get_parent_path(directory)) {
      disk_.add_directory(directory);
    }
    return {};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    const std::string directory = normalize_path(path);
    RETURN_IF_ERROR(check_directory(directory));
    std::vector<std::string> names;
    const auto add_name = [&](const std::string& entry) {
      if (entry == "/" || get_parent_path(entry) != directory) return;
      names.push_back(entry.substr(entry.rfind('/') + 1));
    };
    std::ranges::for_each(disk_.list_files(), add_name);
    std::ranges::for_each(disk_.get_directories(), add_name);
    std::ranges::sort(names);
    return names;
  }

  Status rename_file(const std::string& from_path, const std::string& to_path) override {
    RETURN_IF_ERROR(begin_mutation(process_));
    RETURN_IF_ERROR(check_file(normalize_path(from_path)));
    RETURN_IF_ERROR(check_directory(get_parent_path(normalize_path(to_path))));
    disk_.change_name(normalize_path(from_path), normalize_path(to_path));
    return {};
  }

  Status remove_file(const std::string& path) override {
    RETURN_IF_ERROR(begin_mutation(process_));
    const std::string file_path = normalize_path(path);
    if (process_.get_machine().get_tmpfs().erase(file_path) > 0) return {};
    RETURN_IF_ERROR(check_file(file_path));
    disk_.change_name(file_path, "");
    return {};
  }

  Status sync_directory(const std::string& path) override {
    RETURN_IF_ERROR(check_descriptor_limit(disk_));
    RETURN_IF_ERROR(begin_mutation(process_));
    RETURN_IF_ERROR(check_directory(normalize_path(path)));
    disk_.sync_directory(normalize_path(path));
    return {};
  }

  Result<uint64_t> get_available_bytes(const std::string& path) override {
    if (!check_file(normalize_path(path))) RETURN_IF_ERROR(check_directory(normalize_path(path)));
    const uint64_t capacity_bytes = disk_.options.capacity_bytes;
    return capacity_bytes - std::min(capacity_bytes, disk_.get_used_bytes());
  }

  Result<std::unique_ptr<SharedMemory>> map_shared_memory(const std::string& path,
                                                          size_t size) override {
    RETURN_IF_ERROR(check_alive(process_));
    MemoryFile& file = process_.get_machine().get_tmpfs()[normalize_path(path)];
    if (file.mapping_process != nullptr) {
      return make_error(ErrorCode::kAlreadyExists, "file {} is mapped by another process", path);
    }
    if (!file.content) file.content = std::make_shared<std::string>();
    file.content->resize(size);
    file.mapping_process = &process_;
    return std::make_unique<Mapping>(process_, normalize_path(path), file.content);
  }

 private:
  Status check_file(const std::string& path) const {
    if (disk_.find_inode(path)) return {};
    return make_error(ErrorCode::kNotFound, "file {} does not exist", path);
  }

  Status check_directory(const std::string& path) const {
    if (disk_.get_directories().contains(path)) return {};
    return make_error(ErrorCode::kNotFound, "directory {} does not exist", path);
  }

  Process& process_;
  Disk& disk_;
};

}  // namespace

std::unique_ptr<FileSystem> create_file_system(Process& process) {
  return std::make_unique<ProcessFileSystem>(process);
}

void start_file_write(Loop& loop, std::shared_ptr<File> file, uint64_t offset,
                      std::vector<Bytes> parts, Callback<void> on_done) {
  // The completion keeps the file open.
  static_cast<DiskFile&>(*file).start_write(
      loop, offset, std::move(parts),
      [file, on_done = std::move(on_done)](Status status) { on_done(std::move(status)); });
}

}  // namespace walwitness::simulation
