#include "io/monitored_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>

#include "base/check.h"
#include "io/file_descriptor.h"

namespace walwitness {
namespace {

constexpr int kMonitorIntervalMilliseconds = 500;
constexpr off_t kMaxOutputBytes = 64 << 10;

std::string read_tail(const FileDescriptor& file) {
  struct stat attributes{};
  ::fstat(file.get(), &attributes);
  std::string tail(std::min(attributes.st_size, kMaxOutputBytes), '\0');
  const ssize_t byte_count =
      ::pread(file.get(), tail.data(), tail.size(), attributes.st_size - std::ssize(tail));
  tail.resize(std::max<ssize_t>(byte_count, 0));
  return tail;
}

Status monitor_process(const ChildProcess& process, const std::function<Status()>& check) {
  const FileDescriptor handle(static_cast<int>(::syscall(SYS_pidfd_open, process.get_pid(), 0)));
  pollfd entry{.fd = handle.get(), .events = POLLIN};
  for (;;) {
    ::poll(&entry, 1, kMonitorIntervalMilliseconds);
    if (process.has_exited()) return {};
    RETURN_IF_ERROR(check());
  }
}

}  // namespace

Result<ProcessResult> run_monitored_process(std::vector<std::string> arguments,
                                            const ProcessMonitor& monitor, ProcessOutput output) {
  const FileDescriptor output_file(::memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor error_file(::memfd_create("error", MFD_CLOEXEC));
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_error(ErrorCode::kIoError, "cannot create a pipe: {}", describe_errno());
  }
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  // The group's leader ends the group when the pipe closes, which it does if this process dies.
  // The kernel sends SIGHUP first if a member of the orphaned group is stopped.
  ASSIGN_OR_RETURN(const auto leader,
                   ChildProcess::start({"/bin/sh", "-c", "trap '' HUP; read line; kill -KILL 0"},
                                       ProcessSession::kShared, error_file.get(), error_file.get(),
                                       {.input_descriptor = read_end.get(), .group_id = 0}));
  const bool is_captured = output == ProcessOutput::kCaptured;
  ASSIGN_OR_RETURN(const auto process,
                   ChildProcess::start(std::move(arguments), ProcessSession::kShared,
                                       is_captured ? output_file.get() : STDOUT_FILENO,
                                       is_captured ? error_file.get() : STDERR_FILENO,
                                       {.group_id = leader->get_pid()}));
  const Status status = monitor_process(*process, [&] {
    return monitor ? monitor(read_tail(output_file) + read_tail(error_file)) : Status();
  });
  ::kill(-leader->get_pid(), SIGKILL);
  RETURN_IF_ERROR(status);
  return ProcessResult{process->wait_for_exit(), read_tail(output_file), read_tail(error_file)};
}

}  // namespace walwitness
