#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/dropped_wal.h"

namespace walwitness::postgres {

struct RejoinRequest {
  std::string stream;
  std::string node;
  std::string data_directory;
  /// Holds pg_ctl, pg_rewind and the other programs of the node's version.
  std::string bin_directory;
  /// Set if postgresql.conf is outside the data directory.
  std::string config_file;
  /// Shell commands that replace pg_ctl and pg_basebackup, unless they are empty.
  std::string start_command;
  std::string restore_command;
  bool needs_base_backup = false;
  bool may_discard_commits = false;
  bool should_start = true;
  Duration timeout = std::chrono::minutes(1);
  /// Runs after the checks, before the server is stopped. An error ends the rejoin.
  std::function<Status()> on_stopping = [] { return Status(); };
  /// Gets each step, and the progress of a copy.
  std::function<void(const std::string&)> on_progress = [](const std::string&) {};
};

/// Turns a former primary, a broken standby or an empty directory on this machine into a standby.
/// It can be interrupted at any point, also by a power loss, and run again.
Status rejoin_node(ClusterClient& client, const RejoinRequest& request);

/// Reads the WAL that rejoin_node would discard. Changes nothing.
Result<DroppedWal> list_dropped_transactions(ClusterClient& client, const RejoinRequest& request);

DataDirectory make_data_directory(const RejoinRequest& request);
bool is_rejoin_running(const DataDirectory& directory);
/// Returns true if an interrupted rejoin has left data on which no server may start.
bool is_rejoin_incomplete(const DataDirectory& directory);

}  // namespace walwitness::postgres
