#pragma once

#include <filesystem>
#include <vector>

#include "io/monitored_process.h"
#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {

inline constexpr std::string_view kAutoConfigurationFile = "postgresql.auto.conf";

/// What pg_controldata and the history files say about a stopped server.
struct ControlData {
  ClusterMetadata metadata;
  bool was_standby = false;
  bool is_shut_down = false;
  /// For a standby: it has replayed at least up to this position.
  Lsn min_recovery_lsn;
  /// The start of the latest checkpoint record.
  Lsn checkpoint_lsn;
  int major_version = 0;
};

/// Runs PostgreSQL's programs on a data directory of this machine. Every method blocks.
class DataDirectory {
 public:
  DataDirectory(std::filesystem::path path, std::filesystem::path bin_directory,
                std::string config_file, std::string start_command = "");

  const std::filesystem::path& get_path() const { return path_; }
  /// Returns the path of a directory beside this one.
  std::filesystem::path get_sibling(std::string_view suffix) const;
  bool has_file(const std::filesystem::path& name) const;
  /// Ignores what a mount point leaves: lost+found, and an empty pg_wal.
  bool is_empty() const;
  /// Fails unless this process is of the directory's owner, and not of root.
  Status check_owner() const;
  /// Returns a directory with the same programs and configuration file.
  DataDirectory make_copy(std::filesystem::path path) const {
    return {std::move(path), bin_directory_, config_file_};
  }
  /// Returns the names of the replication slots.
  std::vector<std::string> list_slots() const;
  /// Returns true if it has a term's slot or the handover slot, as only a former primary does.
  bool has_primary_slot() const;
  /// Returns the highest term of which it has a slot, or 0.
  Term find_slot_term() const;
  /// Gives a primary that was shut down cleanly the state that is_demoted describes.
  Status demote_primary() const;
  Result<ControlData> read_control_data() const;
  /// Needs no history file, which a restored backup can lack.
  Result<SystemId> read_system_id() const;
  /// Returns true if a switchover has shut the server down as a primary, to start as a standby.
  bool is_demoted() const;
  /// Like is_demoted, but the shutdown can have been interrupted.
  bool has_begun_demotion() const;
  /// Returns the value that the configuration files give to a setting. Without `reads_auto_file`,
  /// it ignores postgresql.auto.conf in the data directory.
  Result<std::string> read_setting(const std::string& name, bool reads_auto_file = true) const;

  /// Does nothing if no server runs. Ends an archive_command that stalls a demotion's shutdown.
  Status stop_server() const;
  /// Fails if the server accepts no connection after `timeout`, but does not stop it.
  Status start_server(Duration timeout) const;
  Status sync_files() const;
  /// Replays a primary's log after a crash, and keeps every WAL file for pg_rewind. With a
  /// recovery.signal, it then starts a new timeline.
  Status run_crash_recovery() const;
  /// Replays a restored backup through its restore_command up to `end_lsn`, and accepts no client.
  Status run_archive_recovery(TimelineId timeline, Lsn end_lsn,
                              const ProcessMonitor& monitor) const;

  // These three do not sync what they write.

  /// Fails if pg_rewind finds nothing to do, which means that timeline IDs have collided.
  Status run_rewind(const std::string& conninfo, const ProcessMonitor& monitor) const;
  Status run_base_backup(const std::string& conninfo, std::vector<std::string> options,
                         const ProcessMonitor& monitor) const;
  Status run_restore_command(const std::string& command, const ProcessMonitor& monitor) const;

 private:
  Status abort_server() const;
  /// Returns the status file of the oldest file that awaits archiving, or an empty string.
  std::string find_unarchived_file() const;
  /// Returns the output of a program that exits with status 0.
  Result<std::string> run_program(const std::string& name, std::vector<std::string> arguments,
                                  const ProcessMonitor& monitor = {}) const;

  std::filesystem::path path_;
  std::filesystem::path bin_directory_;
  std::string config_file_;
  std::string start_command_;
};

}  // namespace walwitness::postgres
