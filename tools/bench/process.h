#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "walwitness/result.h"

namespace walwitness::bench {

using Arguments = std::vector<std::string>;

/// Returns the path of the program `name` in the directory of this executable.
std::string get_sibling_program(const std::string& name);

/// A process in its own process group. It is killed on destruction, or when the thread that
/// started it ends.
class ChildProcess {
 public:
  static Result<std::unique_ptr<ChildProcess>> start(Arguments arguments);
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  bool has_exited() const;

 private:
  pid_t pid_;
};

/// Runs a command to its end, in its own process group so that Ctrl-C cannot cut it short. Returns
/// its standard output, or an error with its standard error.
Result<std::string> run_command(const Arguments& arguments);

/// A directory with a unique name, removed with its content on destruction.
class TemporaryDirectory {
 public:
  /// Creates `parent` if it is missing.
  static Result<std::unique_ptr<TemporaryDirectory>> create(const std::string& parent);
  explicit TemporaryDirectory(std::string path) : path_(std::move(path)) {}
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

Result<std::string> read_file(const std::string& path, size_t max_bytes = SIZE_MAX);
Status write_file(const std::string& path, std::string_view content);

/// Returns an error that describes errno.
tl::unexpected<Error> make_system_error(std::string_view operation);

}  // namespace walwitness::bench
