#include "postgres_control/rejoin/data_directory.h"

#include <sys/stat.h>
#include <unistd.h>
#include <charconv>

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "io/local_files.h"
#include "postgres/module_protocol.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/rejoin/lock_file.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr size_t kMaxReportedOutputBytes = 2000;
constexpr int kStopTimeoutSeconds = 60;
constexpr int kArchiveStallSeconds = 10;

std::string join_outputs(const ProcessResult& result) {
  return result.standard_output + result.standard_error;
}

Error describe_failure(const std::string& name, const ProcessResult& result) {
  std::string output = join_outputs(result);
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

bool is_empty_directory(const filesystem::path& directory) {
  return !filesystem::exists(directory) ||
         std::ranges::all_of(filesystem::directory_iterator(directory), [](const auto& entry) {
           const filesystem::path name = entry.path().filename();
           return name == "lost+found" || (name == "pg_wal" && is_empty_directory(entry));
         });
}

bool is_primary_slot(const std::string& name) {
  return name == kHandoverSlotName || decode_witness_name(name).term != 0;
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
                             std::string config_file, std::string start_command)
    : path_(std::move(path)),
      bin_directory_(std::move(bin_directory)),
      config_file_(std::move(config_file)),
      start_command_(std::move(start_command)) {}

filesystem::path DataDirectory::get_sibling(std::string_view suffix) const {
  return path_.string() + std::string(suffix);
}

bool DataDirectory::has_file(const filesystem::path& name) const {
  return filesystem::exists(path_ / name);
}

bool DataDirectory::is_empty() const {
  return is_empty_directory(path_);
}

Status DataDirectory::check_owner() const {
  struct stat attributes{};
  const bool has_owner = ::stat(path_.c_str(), &attributes) == 0;
  if (::geteuid() != 0 && (!has_owner || attributes.st_uid == ::geteuid())) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "run this command as the user that owns {}, which cannot be root",
                    path_.string());
}

std::vector<std::string> DataDirectory::list_slots() const {
  std::vector<std::string> names;
  if (!has_file("pg_replslot")) return names;
  for (const auto& entry : filesystem::directory_iterator(path_ / "pg_replslot")) {
    names.push_back(entry.path().filename());
  }
  return names;
}

bool DataDirectory::has_primary_slot() const {
  return std::ranges::any_of(list_slots(), is_primary_slot);
}

Term DataDirectory::find_slot_term() const {
  Term term;
  for (const std::string& name : list_slots())
    term = std::max(term, Term{decode_witness_name(name).term});
  return term;
}

Status DataDirectory::demote_primary() const {
  RETURN_IF_ERROR(write_file(path_ / "standby.signal", ""));
  // As after pg_rewind, no slot stays. Those that mark a former primary are removed last.
  std::vector<std::string> names = list_slots();
  std::ranges::stable_partition(names, std::not_fn(is_primary_slot));
  const filesystem::path slot_directory = path_ / "pg_replslot";
  for (const std::string& name : names) {
    // A server refuses to start with half a slot, but deletes a directory with this suffix.
    const filesystem::path temporary_path = slot_directory / (name + ".removed.tmp");
    filesystem::rename(slot_directory / name, temporary_path);
    RETURN_IF_ERROR(sync_path(slot_directory));
    filesystem::remove_all(temporary_path);
  }
  return {};
}

bool DataDirectory::is_demoted() const {
  return has_begun_demotion() && read_control_data().value_or(ControlData{}).is_shut_down;
}

bool DataDirectory::has_begun_demotion() const {
  if (!has_file("standby.signal") || has_primary_slot()) return false;
  const Result<ControlData> data = read_control_data();
  return data && !data->was_standby;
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
  ASSIGN_OR_RETURN(data.checkpoint_lsn,
                   parse_lsn(find_field(output, "Latest checkpoint location")));
  ASSIGN_OR_RETURN(const std::string version, read_file(path_ / "PG_VERSION"));
  std::from_chars(version.data(), version.data() + version.size(), data.major_version);
  metadata.timeline = std::max(checkpoint_id, recovery_id);
  if (metadata.timeline > 1) {
    ASSIGN_OR_RETURN(metadata.history_files[metadata.timeline],
                     read_file(path_ / "pg_wal" / get_history_file_name(metadata.timeline)));
  }
  RETURN_IF_ERROR(validate_metadata(metadata));
  return data;
}

Result<SystemId> DataDirectory::read_system_id() const {
  constexpr std::string_view kLabel = "Database system identifier";
  ASSIGN_OR_RETURN(const std::string output, run_program("pg_controldata", {path_}));
  ASSIGN_OR_RETURN(const uint64_t value, parse_unsigned(kLabel, find_field(output, kLabel)));
  return SystemId{value};
}

Result<std::string> DataDirectory::read_setting(const std::string& name,
                                                bool reads_auto_file) const {
  // The configuration file can name another data directory, with another postgresql.auto.conf.
  const std::string auto_file_directory = reads_auto_file ? path_ : path_ / "global";
  std::vector<std::string> arguments = {"-C",
                                        name,
                                        "-D",
                                        path_,
                                        "--data_directory=" + auto_file_directory,
                                        "--log_min_messages=fatal"};
  const char* local_file = has_file("postgresql.conf") ? "postgresql.conf" : "postgresql.auto.conf";
  arguments.push_back("--config-file=" +
                      (config_file_.empty() ? (path_ / local_file).string() : config_file_));
  ASSIGN_OR_RETURN(const std::string output, run_program("postgres", arguments));
  return output.substr(0, output.rfind('\n'));
}

Status DataDirectory::stop_server() const {
  if (!read_lock_file(path_)) return {};
  // A primary's shutdown checkpoint could remove WAL that pg_rewind needs.
  if (!has_file("standby.signal")) return abort_server();
  std::string awaited_file;
  for (int elapsed_seconds = 1, stall_seconds = 0;; ++elapsed_seconds) {
    const Result<std::string> output =
        run_program("pg_ctl", {"stop", "--wait", "--timeout=1", "-m", "fast", "-D", path_});
    if (output || !read_lock_file(path_)) return {};
    // The shutdown checkpoint is written, and the successor archives what this node does not.
    const std::string file = is_demoted() ? find_unarchived_file() : "";
    stall_seconds = std::exchange(awaited_file, file) == file ? stall_seconds + 1 : 0;
    if (!file.empty() && stall_seconds == kArchiveStallSeconds) return abort_server();
    if (elapsed_seconds == kStopTimeoutSeconds) return make_error(output.error());
  }
}

Status DataDirectory::abort_server() const {
  RETURN_IF_ERROR(run_program("pg_ctl", {"stop", "--wait", "-m", "immediate", "-D", path_}));
  return {};
}

std::string DataDirectory::find_unarchived_file() const {
  std::string oldest_name;
  for (const auto& entry : filesystem::directory_iterator(path_ / "pg_wal/archive_status")) {
    const std::string name = entry.path().filename();
    if (name.ends_with(".ready") && (oldest_name.empty() || name < oldest_name)) oldest_name = name;
  }
  return oldest_name;
}

Status DataDirectory::start_server(Duration timeout) const {
  remove_stale_lock_files(path_);
  const std::string seconds =
      std::to_string(std::chrono::ceil<std::chrono::seconds>(timeout).count());
  if (!start_command_.empty()) {
    ASSIGN_OR_RETURN(
        const ProcessResult result,
        run_monitored_process({"env", "PGDATA=" + path_.string(), "PGCTLTIMEOUT=" + seconds,
                               "/bin/sh", "-c", start_command_},
                              {}, ProcessOutput::kInherited));
    if (result.exit_status == 0) return {};
    return make_error(ErrorCode::kIoError, "the start command exited with status={}",
                      result.exit_status);
  }
  std::vector<std::string> arguments = {"start", "--wait", "--timeout", seconds,
                                        "-D",    path_,    "--log",     get_sibling(".log")};
  if (!config_file_.empty()) {
    arguments.push_back("--options=--config-file=" + quote_for_shell(config_file_));
  }
  const Result<std::string> output = run_program("pg_ctl", arguments);
  if (output) return {};
  return make_error(output.error().code, "{}; see {}", output.error().message,
                    get_sibling(".log").string());
}

Status DataDirectory::run_crash_recovery() const {
  remove_stale_lock_files(path_);
  std::vector<std::string> arguments = {"--single",
                                        "-D",
                                        path_,
                                        "--data_directory=" + path_.string(),
                                        "--wal_keep_size=2147483647",
                                        "--restore_command=false",
                                        "--recovery_min_apply_delay=0",
                                        "--hot_standby=off",
                                        "--archive_mode=off",
                                        "--shared_preload_libraries=",
                                        "--session_preload_libraries=",
                                        "--synchronous_standby_names="};
  if (!config_file_.empty()) arguments.push_back("--config-file=" + config_file_);
  arguments.emplace_back("template1");
  RETURN_IF_ERROR(run_program("postgres", arguments));
  return {};
}

Status DataDirectory::sync_files() const {
  RETURN_IF_ERROR(run_program("initdb", {"--sync-only", "-D", path_}));
  return {};
}

Status DataDirectory::run_archive_recovery(TimelineId timeline, Lsn end_lsn,
                                           const ProcessMonitor& monitor) const {
  RETURN_IF_ERROR(write_file(path_ / "standby.signal", ""));
  std::vector<std::string> arguments = {
      "-D",
      path_,
      "--data_directory=" + path_.string(),
      "--recovery_target_timeline=" + std::to_string(timeline),
      "--recovery_target_lsn=" + format_lsn(end_lsn),
      "--recovery_target_action=shutdown",
      "--recovery_min_apply_delay=0",
      "--primary_conninfo=",
      "--archive_mode=off",
      "--hot_standby=off",
      "--listen_addresses=",
      fmt::format("--unix_socket_directories=@walwitness.{}", ::getpid()),
      "--external_pid_file=" + get_sibling(".pid").string(),
      "--logging_collector=off",
      "--log_destination=stderr"};
  if (!config_file_.empty()) arguments.push_back("--config-file=" + config_file_);
  RETURN_IF_ERROR(run_program("postgres", arguments, monitor));
  return {};
}

Status DataDirectory::run_rewind(const std::string& conninfo, const ProcessMonitor& monitor) const {
  const auto read_label = [this] { return read_file(path_ / "backup_label").value_or(""); };
  const std::string former_label = read_label();
  RETURN_IF_ERROR(run_program("pg_rewind",
                              {"--no-ensure-shutdown", "--no-sync", "--progress", "--target-pgdata",
                               path_, "--source-server", conninfo},
                              monitor));
  // pg_rewind also exits with status 0 if it finds nothing to do, but then writes no label.
  if (read_label() != former_label) return {};
  return make_error(ErrorCode::kHistoryDiverged, "pg_rewind does not see where the logs fork");
}

Status DataDirectory::run_base_backup(const std::string& conninfo, std::vector<std::string> options,
                                      const ProcessMonitor& monitor) const {
  options.insert(options.end(), {"--no-password", "--no-sync", "--progress", "--checkpoint=fast",
                                 "--dbname", conninfo, "--pgdata", path_});
  RETURN_IF_ERROR(run_program("pg_basebackup", std::move(options), monitor));
  return {};
}

Status DataDirectory::run_restore_command(const std::string& command,
                                          const ProcessMonitor& monitor) const {
  filesystem::create_directory(path_);
  filesystem::permissions(path_, filesystem::perms::owner_all);
  ASSIGN_OR_RETURN(const ProcessResult result,
                   run_monitored_process(
                       {"env", "PGDATA=" + path_.string(), "/bin/sh", "-c", command}, monitor));
  if (result.exit_status == 0) return {};
  return make_error(describe_failure("the restore command", result));
}

Result<std::string> DataDirectory::run_program(const std::string& name,
                                               std::vector<std::string> arguments,
                                               const ProcessMonitor& monitor) const {
  arguments.insert(arguments.begin(), bin_directory_ / name);
  Result<ProcessResult> result = run_monitored_process(std::move(arguments), monitor);
  if (!result && result.error().code == ErrorCode::kIoError) {
    result.error().message +=
        ". Pass --bin-directory, which on Debian is /usr/lib/postgresql/VERSION/bin";
  }
  RETURN_IF_ERROR(result);
  if (result->exit_status == 0) return join_outputs(*result);
  return make_error(describe_failure(name, *result));
}

}  // namespace walwitness::postgres
