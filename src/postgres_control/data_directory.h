#pragma once

#include <filesystem>
#include <vector>

#include "io/process.h"
#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {

/// What pg_controldata and the history files say about a stopped server.
struct ControlData {
  ClusterMetadata metadata;
  bool was_standby = false;
  bool is_shut_down = false;
  /// For a standby: it has replayed at least up to this position.
  Lsn min_recovery_lsn;
};

/// Runs PostgreSQL's programs on a data directory of this machine. Every method blocks.
class DataDirectory {
 public:
  DataDirectory(std::filesystem::path path, std::filesystem::path bin_directory,
                std::string config_file);

  const std::filesystem::path& get_path() const { return path_; }
  /// Returns the path of a directory beside this one.
  std::filesystem::path get_sibling(std::string_view suffix) const;
  bool has_file(const std::filesystem::path& name) const;
  bool is_empty() const;
  /// Returns the names of the replication slots.
  std::vector<std::string> list_slots() const;
  Result<ControlData> read_control_data() const;
  /// Returns the value that the configuration files give to a setting.
  Result<std::string> read_setting(const std::string& name) const;

  /// Does nothing if no server runs.
  Status stop_server() const;
  Status start_server() const;
  /// Replays a primary's log after a crash, and keeps every WAL file for pg_rewind.
  Status run_crash_recovery() const;
  /// Fails if pg_rewind finds nothing to do, which means that timeline IDs have collided.
  Status run_rewind(const std::string& conninfo) const;
  Status run_base_backup(const std::string& conninfo, const std::filesystem::path& target) const;

 private:
  /// Returns the output of a program that exits with status 0.
  Result<std::string> run_program(const std::string& name,
                                  std::vector<std::string> arguments) const;
  /// Fails only if the program cannot be started.
  Result<ProcessResult> try_program(const std::string& name,
                                    std::vector<std::string> arguments) const;

  std::filesystem::path path_;
  std::filesystem::path bin_directory_;
  std::string config_file_;
};

}  // namespace walwitness::postgres
