#include "postgres_control/data_directory.h"

#include <algorithm>

#include "base/check.h"
#include "io/local_files.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr size_t kMaxReportedOutputBytes = 2000;
/// The exit status of `pg_ctl status` if no server runs.
constexpr int kNotRunningExitStatus = 3;

std::string join_outputs(const ProcessResult& result) {
  return result.standard_output + result.standard_error;
}

Error describe_failure(const std::string& name, std::string output) {
  output.erase(0, output.size() - std::min(output.size(), kMaxReportedOutputBytes));
  std::ranges::replace(output, '\n', ' ');
  return {ErrorCode::kIoError, fmt::format("{} failed: {}", name, output)};
}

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

Result<std::string> DataDirectory::read_setting(const std::string& name) const {
  std::vector<std::string> arguments = {"-C", name, "-D", path_, "--log_min_messages=fatal"};
  const char* local_file = has_file("postgresql.conf") ? "postgresql.conf" : "postgresql.auto.conf";
  arguments.push_back("--config-file=" +
                      (config_file_.empty() ? (path_ / local_file).string() : config_file_));
  ASSIGN_OR_RETURN(const std::string output, run_program("postgres", arguments));
  return output.substr(0, output.rfind('\n'));
}

Status DataDirectory::stop_server() const {
  if (!has_file("postmaster.pid")) return {};
  ASSIGN_OR_RETURN(const ProcessResult status, try_program("pg_ctl", {"status", "-D", path_}));
  if (status.exit_status == kNotRunningExitStatus) return {};
  if (status.exit_status != 0) return make_error(describe_failure("pg_ctl", join_outputs(status)));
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
  ASSIGN_OR_RETURN(const ProcessResult result, try_program(name, std::move(arguments)));
  if (result.exit_status == 0) return join_outputs(result);
  return make_error(describe_failure(name, join_outputs(result)));
}

Result<ProcessResult> DataDirectory::try_program(const std::string& name,
                                                 std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), bin_directory_ / name);
  Result<ProcessResult> result = run_process(std::move(arguments));
  if (!result) {
    result.error().message +=
        ". Pass --bin-directory, which on Debian is /usr/lib/postgresql/VERSION/bin";
  }
  return result;
}

}  // namespace walwitness::postgres
