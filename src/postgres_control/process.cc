#include "postgres_control/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/check.h"
#include "io/file_descriptor.h"
#include "postgres_control/local_files.h"

namespace walwitness::postgres {
namespace {

std::vector<char*> list_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// The output is parsed, so it must not be translated.
std::vector<std::string> make_environment() {
  std::vector<std::string> variables = {"LC_ALL=C"};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("LC_ALL=")) variables.emplace_back(*variable);
  }
  return variables;
}

}  // namespace

Result<ProcessResult> run_process(std::vector<std::string> arguments) {
  std::vector<std::string> environment = make_environment();
  const FileDescriptor output_file(::memfd_create("output", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, output_file.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output_file.get(), STDERR_FILENO);
  pid_t process_id = 0;
  int error = ::posix_spawnp(&process_id, arguments.front().c_str(), &actions, nullptr,
                             list_pointers(arguments).data(), list_pointers(environment).data());
  ::posix_spawn_file_actions_destroy(&actions);
  int wait_status = 0;
  if (error == 0 && ::waitpid(process_id, &wait_status, 0) < 0) error = errno;
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {}: {}", arguments.front(),
                      describe_errno(error));
  }
  ASSIGN_OR_RETURN(std::string output,
                   read_file(fmt::format("/proc/self/fd/{}", output_file.get())));
  return ProcessResult{WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : -1, std::move(output)};
}

}  // namespace walwitness::postgres
