#include "io/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "io/file_descriptor.h"
#include "io/local_files.h"

namespace walwitness {
namespace {

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// Callers parse the output, so it must not be translated.
std::vector<std::string> make_environment() {
  std::vector<std::string> variables = {"LC_ALL=C"};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("LC_ALL=")) variables.emplace_back(*variable);
  }
  return variables;
}

Result<std::string> read_descriptor(const FileDescriptor& file) {
  return read_file(fmt::format("/proc/self/fd/{}", file.get()));
}

}  // namespace

// posix_spawn does not copy the page tables, so it does not stall other threads as fork would.
Result<std::unique_ptr<ChildProcess>> ChildProcess::start(std::vector<std::string> arguments,
                                                          ProcessSession session,
                                                          int output_descriptor,
                                                          int error_descriptor,
                                                          const ProcessSetup& setup) {
  std::vector<std::string> environment = make_environment();
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  if (setup.input_descriptor) {
    ::posix_spawn_file_actions_adddup2(&actions, *setup.input_descriptor, STDIN_FILENO);
  }
  ::posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, error_descriptor, STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setpgroup(&attributes, setup.group_id.value_or(0));
  ::posix_spawnattr_setflags(
      &attributes, static_cast<int16_t>((session == ProcessSession::kNew ? POSIX_SPAWN_SETSID : 0) |
                                        (setup.group_id ? POSIX_SPAWN_SETPGROUP : 0)));
  pid_t pid = 0;
  const int error =
      ::posix_spawnp(&pid, arguments.front().c_str(), &actions, &attributes,
                     list_pointers(arguments).data(), list_pointers(environment).data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return std::make_unique<ChildProcess>(pid);
  return make_error(ErrorCode::kIoError, "cannot run {}: {}", arguments.front(),
                    describe_errno(error));
}

ChildProcess::~ChildProcess() {
  ::kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

bool ChildProcess::has_exited() const {
  siginfo_t information{};
  ::waitid(P_PID, pid_, &information, WEXITED | WNOHANG | WNOWAIT);
  return information.si_pid != 0;
}

int ChildProcess::wait_for_exit() const {
  siginfo_t information{};
  TEMP_FAILURE_RETRY(::waitid(P_PID, pid_, &information, WEXITED | WNOWAIT));
  return information.si_code == CLD_EXITED ? information.si_status : -1;
}

// Unlike pipes, anonymous files need no reader while the process runs.
Result<ProcessResult> run_process(std::vector<std::string> arguments, ProcessSession session) {
  const FileDescriptor output_file(::memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor error_file(::memfd_create("error", MFD_CLOEXEC));
  ASSIGN_OR_RETURN(const auto process, ChildProcess::start(std::move(arguments), session,
                                                           output_file.get(), error_file.get()));
  ProcessResult result{.exit_status = process->wait_for_exit()};
  ASSIGN_OR_RETURN(result.standard_output, read_descriptor(output_file));
  ASSIGN_OR_RETURN(result.standard_error, read_descriptor(error_file));
  return result;
}

}  // namespace walwitness
