#include "postgres_control/rejoin/lock_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <regex>
#include <sstream>

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {
namespace {

constexpr size_t kPidLine = 0;
constexpr size_t kPortLine = 3;
constexpr size_t kSocketDirectoryLine = 4;
constexpr size_t kHostLine = 5;
constexpr size_t kStatusLine = 7;
constexpr auto kRecentWriteAge = std::chrono::seconds(2);

std::string format_local_address(const std::string& host, const std::string& port) {
  if (host.empty()) return "";
  if (host == "*" || host == "0.0.0.0") return "127.0.0.1:" + port;
  if (host.find(':') == std::string::npos) return host + ":" + port;
  return fmt::format("[{}]:{}", host == "::" ? "::1" : host, port);
}

using LockFileLines = std::array<std::string, kStatusLine + 1>;

LockFileLines read_lines(const std::filesystem::path& path) {
  std::ifstream file(path);
  LockFileLines lines;
  for (std::string& line : lines) std::getline(file, line);
  return lines;
}

/// A single-user server stores its PID negated.
pid_t parse_pid(const std::string& text) {
  pid_t pid = 0;
  std::istringstream(text) >> pid;
  return pid;
}

bool is_own_process(pid_t pid) {
  return pid > 0 && ::kill(pid, 0) == 0;
}

/// After a reboot another process can have the PID, but not the same working directory.
bool is_server_process(pid_t pid, const std::filesystem::path& data_directory) {
  if (!is_own_process(pid)) return false;
  std::error_code error;
  if (std::filesystem::equivalent(fmt::format("/proc/{}/cwd", pid), data_directory, error))
    return true;
  return error == std::errc::permission_denied &&
         read_lines(fmt::format("/proc/{}/comm", pid)).front().starts_with("post");
}

}  // namespace

void remove_stale_lock_files(const std::filesystem::path& data_directory) {
  const LockFileLines lines = read_lines(data_directory / "postmaster.pid");
  const pid_t pid = std::abs(parse_pid(lines[kPidLine]));
  if (!is_own_process(pid) || is_server_process(pid, data_directory) ||
      !check_no_orphan(data_directory)) {
    return;
  }
  std::error_code error;
  const std::filesystem::path socket_lock_path = data_directory / lines[kSocketDirectoryLine] /
                                                 fmt::format(".s.PGSQL.{}.lock", lines[kPortLine]);
  const LockFileLines socket_lines = read_lines(socket_lock_path);
  // The first lines hold the PID, the data directory and the start time.
  if (std::equal(lines.begin(), lines.begin() + kPortLine, socket_lines.begin())) {
    std::filesystem::remove(socket_lock_path, error);
  }
  std::filesystem::remove(data_directory / "postmaster.pid", error);
}

std::optional<LockFile> read_lock_file(const std::filesystem::path& data_directory) {
  const LockFileLines lines = read_lines(data_directory / "postmaster.pid");
  if (!is_server_process(parse_pid(lines[kPidLine]), data_directory)) return std::nullopt;
  const std::string& status = lines[kStatusLine];
  LockFile lock_file{.address = format_local_address(lines[kHostLine], lines[kPortLine]),
                     .pid = lines[kPidLine]};
  if (status.starts_with("ready")) lock_file.phase = LockFile::Phase::kReady;
  if (status.starts_with("stopping")) lock_file.phase = LockFile::Phase::kStopping;
  return lock_file;
}

Status check_no_orphan(const std::filesystem::path& data_directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const pid_t pid = parse_pid(entry.path().filename());
    if (pid <= 0 || !std::filesystem::equivalent(entry.path() / "cwd", data_directory, error))
      continue;
    const pid_t session_id = ::getsid(pid);
    if (session_id == ::getsid(0)) continue;
    std::string name;
    std::getline(std::ifstream(entry.path() / "comm"), name);
    const bool has_leader =
        std::filesystem::exists(fmt::format("/proc/{}/cwd", session_id), error) || error;
    if (has_leader && name != "postgres") continue;
    return make_error(ErrorCode::kUnavailable,
                      "process {} ({}) of the stopped server still uses {}", pid, name,
                      data_directory.string());
  }
  return {};
}

ProcessSample read_process_sample(const std::string& pid) {
  std::ostringstream text;
  for (const char* name : kProcessSampleFiles) {
    text << std::ifstream(fmt::format("/proc/{}/{}", pid, name)).rdbuf();
  }
  return parse_process_sample(text.str().c_str());
}

ServerActivity read_server_activity(const LockFile& lock_file) {
  static const std::regex kPattern("startup (?:recovering|waiting for) ([0-9A-F]{24})");
  static const std::regex kReceiverPattern("walreceiver streaming ([0-9A-F]+/[0-9A-F]+)");
  static const std::regex kLoginPattern(" (?:authentication|startup) waiting *$");
  ServerActivity activity;
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", lock_file.pid));
  for (std::string pid; children >> pid;) {
    std::string title;
    std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), title, '\0');
    std::smatch match;
    if (std::regex_search(title, match, kPattern)) {
      activity.replayed_file = match[1];
      activity.recovery = read_process_sample(pid);
    }
    if (std::regex_search(title, match, kReceiverPattern)) {
      if (const Result<Lsn> lsn = parse_lsn(match.str(1))) activity.received_lsn = *lsn;
    }
    activity.has_receiver |= title.find(" walreceiver ") != std::string::npos;
    activity.has_waiting_login |= std::regex_search(title, kLoginPattern);
  }
  return activity;
}

std::string find_replayed_file(const LockFile& lock_file) {
  const ServerActivity activity = read_server_activity(lock_file);
  const std::string& file = activity.replayed_file;
  const std::optional<Lsn>& lsn = activity.received_lsn;
  std::error_code error;
  const std::filesystem::path path = fmt::format("/proc/{}/cwd/pg_wal/{}", lock_file.pid, file);
  // A receiver starts at the segment's start, and shows no position while it repeats replayed WAL.
  const auto write_time = std::filesystem::last_write_time(path, error);
  if (!error && activity.has_receiver &&
      std::chrono::abs(std::chrono::file_clock::now() - write_time) < kRecentWriteAge) {
    return "";
  }
  const uint64_t segment_bytes = std::filesystem::file_size(path, error);
  if (error || segment_bytes == 0 || !lsn) return file;
  // The first 8 digits are the timeline.
  return file.ends_with(get_segment_file_name(0, *lsn, segment_bytes).substr(8)) ? "" : file;
}

}  // namespace walwitness::postgres
