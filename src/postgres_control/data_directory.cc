#include "postgres_control/data_directory.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/check.h"
#include "io/file_descriptor.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr size_t kMaxReportedOutputBytes = 2000;
/// The exit status of `env` if it does not find the program.
constexpr int kNotFoundExitStatus = 127;

/// Returns the value in a "label: value" line of pg_controldata's output.
std::string find_field(const std::string& output, std::string_view label) {
  const size_t label_start = output.find(fmt::format("\n{}:", label));
  if (label_start == std::string::npos) return "";
  const size_t start = output.find_first_not_of(' ', label_start + label.size() + 2);
  return start == std::string::npos ? "" : output.substr(start, output.find('\n', start) - start);
}

/// pg_ctl passes its --options to a shell.
std::string quote_for_shell(std::string_view text) {
  std::string quoted = "'";
  for (const char character : text) {
    quoted += character == '\'' ? "'\\''" : std::string(1, character);
  }
  return quoted + "'";
}

}  // namespace

DataDirectory::DataDirectory(filesystem::path path, filesystem::path bin_directory,
                             std::string config_file)
    : path_(std::move(path)),
      bin_directory_(std::move(bin_directory)),
      config_file_(std::move(config_file)) {}

filesystem::path DataDirectory::get_sibling(std::string_view suffix) const {
  return path_.string() + std::string(suffix);
}

bool DataDirectory::has_file(const filesystem::path& name) const {
  return filesystem::exists(path_ / name);
}

bool DataDirectory::is_empty() const {
  return !filesystem::exists(path_) || filesystem::is_empty(path_);
}

std::vector<std::string> DataDirectory::list_slots() const {
  std::vector<std::string> names;
  if (!has_file("pg_replslot")) return names;
  for (const auto& entry : filesystem::directory_iterator(path_ / "pg_replslot")) {
    names.push_back(entry.path().filename());
  }
  return names;
}

Result<ControlData> DataDirectory::read_control_data() const {
  ASSIGN_OR_RETURN(const std::string output, run_program("pg_controldata", {path_}));
  const auto get_number = [&](std::string_view label) {
    return parse_unsigned(label, find_field(output, label));
  };
  const std::string state = find_field(output, "Database cluster state");
  ControlData data{
      .was_standby = state == "shut down in recovery" || state == "in archive recovery",
      .is_shut_down = state.starts_with("shut down")};
  ClusterMetadata& metadata = data.metadata;
  ASSIGN_OR_RETURN(metadata.system_id.value, get_number("Database system identifier"));
  ASSIGN_OR_RETURN(metadata.segment_bytes, get_number("Bytes per WAL segment"));
  ASSIGN_OR_RETURN(metadata.page_bytes, get_number("WAL block size"));
  ASSIGN_OR_RETURN(const uint64_t checkpoint_id, get_number("Latest checkpoint's TimeLineID"));
  ASSIGN_OR_RETURN(const uint64_t recovery_id, get_number("Min recovery ending loc's timeline"));
  ASSIGN_OR_RETURN(data.min_recovery_lsn,
                   parse_lsn(find_field(output, "Minimum recovery ending location")));
  metadata.timeline = std::max(checkpoint_id, recovery_id);
  if (metadata.timeline > 1) {
    ASSIGN_OR_RETURN(metadata.history_files[metadata.timeline],
                     read_file(path_ / "pg_wal" / get_history_file_name(metadata.timeline)));
  }
  RETURN_IF_ERROR(validate_metadata(metadata));
  return data;
}

Status DataDirectory::stop_server() const {
  if (!has_file("postmaster.pid") || !run_program("pg_ctl", {"status", "-D", path_})) return {};
  // A primary's shutdown checkpoint could remove WAL that pg_rewind needs.
  const std::string mode = has_file("standby.signal") ? "fast" : "immediate";
  RETURN_IF_ERROR(run_program("pg_ctl", {"stop", "--wait", "-m", mode, "-D", path_}));
  return {};
}

Status DataDirectory::start_server() const {
  std::vector<std::string> arguments = {"start", "--wait", "-D",
                                        path_,   "--log",  get_sibling(".log")};
  if (!config_file_.empty()) {
    arguments.push_back("--options=--config-file=" + quote_for_shell(config_file_));
  }
  const Result<std::string> output = run_program("pg_ctl", arguments);
  if (output) return {};
  return make_error(output.error().code, "{}; see {}", output.error().message,
                    get_sibling(".log").string());
}

Status DataDirectory::run_crash_recovery() const {
  std::vector<std::string> arguments = {"--single",
                                        "-D",
                                        path_,
                                        "--wal_keep_size=2147483647",
                                        "--archive_mode=off",
                                        "--shared_preload_libraries=",
                                        "--session_preload_libraries=",
                                        "--synchronous_standby_names="};
  if (!config_file_.empty()) arguments.push_back("--config-file=" + config_file_);
  arguments.emplace_back("template1");
  RETURN_IF_ERROR(run_program("postgres", arguments));
  return {};
}

Status DataDirectory::run_rewind(const std::string& conninfo) const {
  ASSIGN_OR_RETURN(const std::string output,
                   run_program("pg_rewind", {"--no-ensure-shutdown", "--target-pgdata", path_,
                                             "--source-server", conninfo}));
  if (output.find("no rewind required") == std::string::npos) return {};
  return make_error(ErrorCode::kHistoryDiverged, "pg_rewind does not see where the logs fork");
}

Status DataDirectory::run_base_backup(const std::string& conninfo,
                                      const filesystem::path& target) const {
  RETURN_IF_ERROR(run_program("pg_basebackup", {"--no-password", "--checkpoint=fast", "--dbname",
                                                conninfo, "--pgdata", target}));
  return {};
}

Result<std::string> DataDirectory::run_program(const std::string& name,
                                               std::vector<std::string> arguments) const {
  // The output is parsed, so it must not be translated.
  arguments.insert(arguments.begin(), {"env", "LC_ALL=C", bin_directory_ / name});
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  const FileDescriptor output_file(::memfd_create("output", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_adddup2(&actions, output_file.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output_file.get(), STDERR_FILENO);
  pid_t process_id = 0;
  const int error = ::posix_spawnp(&process_id, "env", &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {}: {}", name, describe_errno(error));
  }
  int wait_status = 0;
  const bool has_succeeded = ::waitpid(process_id, &wait_status, 0) > 0 && wait_status == 0;
  ASSIGN_OR_RETURN(std::string output,
                   read_file(fmt::format("/proc/self/fd/{}", output_file.get())));
  if (has_succeeded) return output;
  if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == kNotFoundExitStatus) {
    output += "Pass --bin-directory, which on Debian is /usr/lib/postgresql/VERSION/bin";
  }
  output.erase(0, output.size() - std::min(output.size(), kMaxReportedOutputBytes));
  std::ranges::replace(output, '\n', ' ');
  return make_error(ErrorCode::kIoError, "{} failed: {}", name, output);
}

Result<std::string> read_file(const filesystem::path& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) {
    return make_error(ErrorCode::kIoError, "cannot read {}: {}", path.string(), describe_errno());
  }
  std::ostringstream content;
  content << file.rdbuf();
  return std::move(content).str();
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

}  // namespace walwitness::postgres
