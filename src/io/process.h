#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "walwitness/result.h"

namespace walwitness {

/// Whether a child shares this process's session, and so receives Ctrl-C.
enum class ProcessSession : uint8_t { kShared, kNew };

struct ProcessSetup {
  /// The default is /dev/null.
  std::optional<int> input_descriptor;
  /// The process group to join, or 0 for a new one. The default is that of this process.
  std::optional<pid_t> group_id;
};

/// A program that runs without a shell, in the C locale. It is killed on destruction.
class ChildProcess {
 public:
  /// Starts arguments[0]. A name without a slash is searched in PATH.
  static Result<std::unique_ptr<ChildProcess>> start(std::vector<std::string> arguments,
                                                     ProcessSession session, int output_descriptor,
                                                     int error_descriptor,
                                                     const ProcessSetup& setup = {});
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  /// Stays reserved until destruction, also after the process has exited.
  pid_t get_pid() const { return pid_; }
  bool has_exited() const;
  /// Returns the exit status, or -1 if a signal ended the process.
  int wait_for_exit() const;

 private:
  pid_t pid_;
};

struct ProcessResult {
  /// -1 if a signal ended the process.
  int exit_status = 0;
  std::string standard_output;
  std::string standard_error;
};

/// Runs a ChildProcess, and blocks until it exits.
Result<ProcessResult> run_process(std::vector<std::string> arguments,
                                  ProcessSession session = ProcessSession::kShared);

}  // namespace walwitness
