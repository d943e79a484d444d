#include "postgres_control/lock_file.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <regex>
#include <sstream>

namespace walwitness::postgres {
namespace {

constexpr size_t kPidLine = 0;
constexpr size_t kPortLine = 3;
constexpr size_t kHostLine = 5;
constexpr size_t kStatusLine = 7;

std::string format_local_address(const std::string& host, const std::string& port) {
  if (host.empty()) return "";
  if (host == "*" || host == "0.0.0.0") return "127.0.0.1:" + port;
  if (host.find(':') == std::string::npos) return host + ":" + port;
  return fmt::format("[{}]:{}", host == "::" ? "::1" : host, port);
}

/// After a reboot another process can have the PID, but not the same working directory.
bool is_server_process(const std::string& pid_text, const std::filesystem::path& data_directory) {
  pid_t pid = 0;
  std::istringstream(pid_text) >> pid;
  if (pid <= 0 || ::kill(pid, 0) != 0) return false;
  std::error_code error;
  return std::filesystem::equivalent(fmt::format("/proc/{}/cwd", pid), data_directory, error) ||
         error == std::errc::permission_denied;
}

}  // namespace

std::optional<LockFile> read_lock_file(const std::filesystem::path& data_directory) {
  std::ifstream file(data_directory / "postmaster.pid");
  std::array<std::string, kStatusLine + 1> lines;
  for (std::string& line : lines) std::getline(file, line);
  if (!is_server_process(lines[kPidLine], data_directory)) return std::nullopt;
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
    pid_t pid = 0;
    std::istringstream(entry.path().filename()) >> pid;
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

std::string find_replayed_file(const LockFile& lock_file) {
  static const std::regex kPattern("startup (?:recovering|waiting for) ([0-9A-F]{24})");
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", lock_file.pid));
  for (std::string pid; children >> pid;) {
    std::string title;
    std::getline(std::ifstream(fmt::format("/proc/{}/cmdline", pid)), title, '\0');
    if (std::smatch match; std::regex_search(title, match, kPattern)) return match[1];
  }
  return "";
}

}  // namespace walwitness::postgres
