#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/process.h"

namespace walwitness::bench {

using Arguments = std::vector<std::string>;

/// Returns the path of the program `name` in the directory of this executable.
std::string get_sibling_program(const std::string& name);

/// The process is also killed when the thread that started it ends.
Result<std::unique_ptr<ChildProcess>> start_server(Arguments arguments);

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

/// Unlike write_file, creates a file that other users can read, and does not sync it.
Status write_output_file(const std::string& path, std::string_view content);

/// Returns an error that describes errno.
tl::unexpected<Error> make_system_error(std::string_view operation);

}  // namespace walwitness::bench
