#include "io/local_files.h"

#include <fcntl.h>

#include <array>

#include "io/file_descriptor.h"

namespace walwitness {

namespace filesystem = std::filesystem;

Result<std::string> read_file(const filesystem::path& path, size_t max_bytes) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  std::array<char, 65536> buffer{};
  while (file.is_open()) {
    const ssize_t byte_count = ::read(file.get(), buffer.data(), buffer.size());
    if (byte_count == 0) return content;
    if (byte_count < 0) break;
    content.append(buffer.data(), byte_count);
    if (content.size() > max_bytes) {
      return make_error(ErrorCode::kLimitExceeded, "{} exceeds the limit of {} bytes",
                        path.string(), max_bytes);
    }
  }
  return make_error(ErrorCode::kIoError, "cannot read {}: {}", path.string(), describe_errno());
}

Status sync_path(const filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.is_open() && ::fsync(file.get()) == 0) return {};
  return make_error(ErrorCode::kIoError, "cannot sync {}: {}", path.string(), describe_errno());
}

Status write_file(const filesystem::path& path, std::string_view content) {
  const filesystem::path temporary_path = path.string() + ".tmp";
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open() ||
      ::write(file.get(), content.data(), content.size()) != std::ssize(content) ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write {}: {}", path.string(), describe_errno());
  }
  return sync_path(path.parent_path());
}

}  // namespace walwitness
