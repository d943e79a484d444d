#include "tools/bench/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "base/check.h"

namespace walwitness::bench {
namespace {

/// posix_spawn does not copy the page tables, so it does not stall the load threads as fork would.
Result<pid_t> spawn_process(Arguments arguments, int output_descriptor, int error_descriptor) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_descriptor, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) return make_system_error(fmt::format("run {}", arguments.front()));
  return pid;
}

int wait_for_exit(pid_t pid) {
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  return status;
}

/// An anonymous file that collects a command's output. Unlike a pipe, it needs no reader.
struct OutputFile {
  OutputFile() = default;
  OutputFile(const OutputFile&) = delete;
  ~OutputFile() { close(descriptor); }
  Result<std::string> read_content() const {
    return read_file(fmt::format("/proc/self/fd/{}", descriptor));
  }
  int descriptor = memfd_create("output", MFD_CLOEXEC);
};

}  // namespace

std::string get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

Result<std::unique_ptr<ChildProcess>> ChildProcess::start(Arguments arguments) {
  arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig", "KILL"});
  ASSIGN_OR_RETURN(const pid_t pid, spawn_process(arguments, STDERR_FILENO, STDERR_FILENO));
  return std::make_unique<ChildProcess>(pid);
}

ChildProcess::~ChildProcess() {
  kill(pid_, SIGKILL);
  wait_for_exit(pid_);
}

bool ChildProcess::has_exited() const {
  siginfo_t information{};
  waitid(P_PID, pid_, &information, WEXITED | WNOHANG | WNOWAIT);
  return information.si_pid != 0;
}

Result<std::string> run_command(const Arguments& arguments) {
  const OutputFile output;
  const OutputFile errors;
  ASSIGN_OR_RETURN(const pid_t pid, spawn_process(arguments, output.descriptor, errors.descriptor));
  if (wait_for_exit(pid) == 0) return output.read_content();
  ASSIGN_OR_RETURN(std::string message, errors.read_content());
  while (message.ends_with('\n')) message.pop_back();
  return make_error(ErrorCode::kUnavailable, "'{}' failed: {}", fmt::join(arguments, " "), message);
}

Result<std::unique_ptr<TemporaryDirectory>> TemporaryDirectory::create(const std::string& parent) {
  std::error_code error;
  std::filesystem::create_directories(parent, error);
  std::string path = std::filesystem::absolute(parent, error) / "walwitness-bench-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return make_system_error(fmt::format("create a directory in '{}'", parent));
  }
  return std::make_unique<TemporaryDirectory>(path);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
}

Result<std::string> read_file(const std::string& path, size_t max_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  for (std::array<char, 65536> block; file && content.size() <= max_bytes;) {
    content.append(block.data(), file.read(block.data(), block.size()).gcount());
  }
  if (content.size() > max_bytes) {
    return make_error(ErrorCode::kLimitExceeded, "{} has more than {} bytes", path, max_bytes);
  }
  if (!file.eof()) return make_system_error(fmt::format("read {}", path));
  return content;
}

Status write_file(const std::string& path, std::string_view content) {
  std::ofstream file(path, std::ios::binary);
  if (file.write(content.data(), std::ssize(content)).flush()) return {};
  return make_system_error(fmt::format("write {}", path));
}

tl::unexpected<Error> make_system_error(std::string_view operation) {
  return make_error(ErrorCode::kIoError, "cannot {}: {}", operation,
                    std::generic_category().message(errno));
}

}  // namespace walwitness::bench
