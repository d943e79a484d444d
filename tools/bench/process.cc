#include "tools/bench/process.h"

#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/check.h"

namespace walwitness::bench {

std::string get_sibling_program(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

Result<std::unique_ptr<ChildProcess>> start_server(Arguments arguments) {
  arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig", "KILL"});
  return ChildProcess::start(arguments, ProcessSession::kNew, STDERR_FILENO, STDERR_FILENO);
}

Result<std::string> run_command(const Arguments& arguments) {
  ASSIGN_OR_RETURN(ProcessResult result, run_process(arguments, ProcessSession::kNew));
  if (result.exit_status == 0) return std::move(result.standard_output);
  std::string& message = result.standard_error;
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

Status write_output_file(const std::string& path, std::string_view content) {
  std::ofstream file(path, std::ios::binary);
  if (file.write(content.data(), std::ssize(content)).flush()) return {};
  return make_system_error(fmt::format("write {}", path));
}

tl::unexpected<Error> make_system_error(std::string_view operation) {
  return make_error(ErrorCode::kIoError, "cannot {}: {}", operation,
                    std::generic_category().message(errno));
}

}  // namespace walwitness::bench
