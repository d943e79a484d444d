#include "postgres_control/rejoin/directory_checks.h"

#include <strings.h>

#include <algorithm>

#include "base/check.h"
#include "io/local_files.h"
#include "postgres/module_protocol.h"
#include "postgres/override_record.h"
#include "postgres/witness_list.h"
#include "postgres_control/node/standby_file.h"
#include "postgres_control/node/statements.h"
#include "postgres_control/rejoin/local_wal.h"
#include "postgres_control/rejoin/lock_file.h"

namespace walwitness::postgres {
namespace {

namespace filesystem = std::filesystem;

constexpr Duration kServerQueryTimeout = std::chrono::seconds(3);

/// Returns the lines of a postmaster.pid with the PID, the directory and the start time.
std::string_view get_server_identity(std::string_view lock_file) {
  size_t end = 0;
  for (int line_index = 0; line_index < 3; ++line_index) end = lock_file.find('\n', end) + 1;
  return lock_file.substr(0, end);
}

std::string_view get_port(std::string_view address) {
  return address.substr(address.rfind(':') + 1);
}

/// Returns the setting with which a primary acknowledges commits alone, or an empty string.
Result<std::string> find_asynchronous_setting(const DataDirectory& directory) {
  const std::string mode = directory.read_setting("walwitness.enforce").value_or("");
  if (::strcasecmp(mode.c_str(), "allow_data_loss") == 0 ||
      ::strcasecmp(mode.c_str(), "detached") == 0) {
    return "walwitness.enforce = " + mode;
  }
  ASSIGN_OR_RETURN(const std::string names, directory.read_setting("synchronous_standby_names"));
  if (parse_witness_list(names).term == Term{}) return "no witness in synchronous_standby_names";
  ASSIGN_OR_RETURN(const std::string level, directory.read_setting("synchronous_commit"));
  if (level != "off" && level != "local") return "";
  for (const char* name : {"shared_preload_libraries", "session_preload_libraries"}) {
    ASSIGN_OR_RETURN(const std::string libraries, directory.read_setting(name));
    if (libraries.find("walwitness") != std::string::npos) return "";
  }
  return fmt::format("synchronous_commit = {} and without the module", level);
}

}  // namespace

Status check_attached_stream(const DataDirectory& directory, const Configuration& active) {
  const std::string stream =
      directory.read_setting(std::string(kStreamSetting)).value_or(active.stream);
  if (stream == active.stream) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} belongs to stream {}, not to {}, and is left unchanged",
                    directory.get_path().string(), stream, active.stream);
}

Status check_other_primaries(ClusterClient& client, const Configuration& active,
                             const DataDirectory& directory) {
  if (!directory.has_primary_slot() || directory.read_setting(std::string(kStreamSetting)))
    return {};
  const Result<ClusterState> cluster = client.read_cluster();
  if (!cluster) return {};
  const auto get_term = [](const auto& slot) { return Term{decode_witness_name(slot).term}; };
  for (const auto& [name, stream] : cluster->get_streams()) {
    const Configuration& other = stream.record.active;
    if (name == active.stream || stream.record.is_deleted || other.system_id != active.system_id ||
        std::ranges::count(directory.list_slots(), other.term, get_term) == 0 ||
        client.run_query(other, other.primary, "SELECT", kServerQueryTimeout)) {
      continue;
    }
    return make_error(ErrorCode::kDataLoss,
                      "{} may belong to {}, the primary of stream {}, which does not answer; if it "
                      "does not, pass --discard-lost-commits",
                      directory.get_path().string(), other.primary.name, name);
  }
  return {};
}

Status check_running_server(ClusterClient& client, const Configuration& active, const Member& node,
                            const DataDirectory& directory) {
  const filesystem::path path = directory.get_path() / "postmaster.pid";
  const std::string earlier_file = read_file(path).value_or("");
  const Result<PqResult> answer =
      client.run_query(active, node, "SELECT pg_read_file('postmaster.pid')", kServerQueryTimeout);
  if (answer) {
    const std::string node_file = answer->get_text(0, 0);
    for (const std::string& file : {earlier_file, read_file(path).value_or("")}) {
      if (get_server_identity(file) == get_server_identity(node_file)) return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "the server of {} at {} does not run in {}, which is left unchanged",
                      node.name, node.address, directory.get_path().string());
  }
  const std::optional<LockFile> server = read_lock_file(directory.get_path());
  if (!server || server->phase != LockFile::Phase::kReady ||
      get_port(server->address) == get_port(node.address)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the server in {} does not answer at {}, the address of {}, and is left "
                    "unchanged; stop it first if it is that node",
                    directory.get_path().string(), node.address, node.name);
}

Status check_exclusive_links(ClusterClient& client, const Configuration& active,
                             const std::map<std::string, filesystem::path>& links) {
  const std::string name = fmt::format("pgsql_tmp.{}", client.get_loop().generate_random());
  for (const auto& [link, location] : links) {
    if (!filesystem::is_directory(location)) continue;
    RETURN_IF_ERROR(write_file(location / name, ""));
    const Result<PqResult> answer =
        client.run_query(active, active.primary,
                         fmt::format("SELECT size IS NOT NULL FROM pg_stat_file({}, true)",
                                     quote_literal(fmt::format("{}/{}", link, name))));
    filesystem::remove(location / name);
    RETURN_IF_ERROR(answer);
    if (answer->get_text(0, 0) != "t") continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} links {}, which belongs to the primary, {}; link another directory", link,
                      location.string(), active.primary.name);
  }
  return {};
}

Status check_no_override(const DataDirectory& directory, const ControlData& data) {
  // A backup has not run since it was taken.
  if (data.was_standby || directory.has_file("backup_label")) return {};
  ASSIGN_OR_RETURN(const std::string setting, find_asynchronous_setting(directory));
  if (setting.empty()) return {};
  return make_error(
      ErrorCode::kDataLoss,
      "{} may hold the only copy of commits, because it has run as a primary with {}; "
      "save what you need, then pass --discard-lost-commits",
      directory.get_path().string(), setting);
}

Status check_override_record(const DataDirectory& directory, Lsn fork_lsn) {
  if (!directory.has_file(kOverrideRecordPath)) return {};
  ASSIGN_OR_RETURN(const std::string text, read_file(directory.get_path() / kOverrideRecordPath));
  // The file is empty if the server stopped before the first such commit was acknowledged.
  const Lsn commit_lsn = parse_lsn(text).value_or(Lsn{});
  if (commit_lsn <= fork_lsn) return {};
  return make_error(ErrorCode::kDataLoss,
                    "{} may hold the only copy of commits between {} and {}, because it has run as "
                    "a primary with walwitness.enforce = allow_data_loss; save what you need, then "
                    "pass --discard-lost-commits",
                    directory.get_path().string(), format_lsn(fork_lsn), format_lsn(commit_lsn));
}

Status check_unconfirmed_commits(const DataDirectory& directory, const ControlData& data,
                                 Lsn fork_lsn) {
  const bool was_primary = !data.was_standby || directory.has_primary_slot();
  if (!was_primary || directory.has_file("backup_label") || fork_lsn == kMaxLsn) return {};
  const filesystem::path wal_directory = directory.get_path() / "pg_wal";
  ASSIGN_OR_RETURN(const bool has_wal, has_record_after(wal_directory, data.metadata, fork_lsn));
  ASSIGN_OR_RETURN(const bool has_commit,
                   has_client_commit_after(wal_directory, data.metadata, fork_lsn));
  const bool is_wal_removed = !has_wal && data.checkpoint_lsn >= fork_lsn;
  if (!has_commit && !is_wal_removed) return {};
  return make_error(ErrorCode::kDataLoss,
                    "{} may hold the only copy of commits after {}, which a primary without the "
                    "module acknowledges with synchronous_commit = local or after a cancel; save "
                    "what you need, then pass --discard-lost-commits",
                    directory.get_path().string(), format_lsn(fork_lsn));
}

}  // namespace walwitness::postgres
