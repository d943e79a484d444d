#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "postgres/process_sample.h"
#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness::postgres {

/// The postmaster.pid of a running server.
struct LockFile {
  /// HOST:PORT at which this machine reaches the server. Empty until it listens on TCP.
  std::string address;
  /// A standby is starting until it is consistent.
  enum class Phase : uint8_t { kStarting, kReady, kStopping };
  Phase phase = Phase::kStarting;
  std::string pid;
};

/// Returns nullopt unless a server runs in `data_directory`.
std::optional<LockFile> read_lock_file(const std::filesystem::path& data_directory);

/// Removes the lock files of a server that no longer runs, if another process has its PID, as after
/// a reboot. PostgreSQL would take that process for the server, and refuse to start.
void remove_stale_lock_files(const std::filesystem::path& data_directory);

/// Fails while a process that a killed server left still works in `data_directory`: one of the
/// server's own, or a command whose session leader is gone, such as an archive_command.
Status check_no_orphan(const std::filesystem::path& data_directory);

ProcessSample read_process_sample(const std::string& pid);

/// What a server's processes show, which needs no login.
struct ServerActivity {
  /// The WAL file that the startup process replays or waits for.
  std::string replayed_file;
  /// Of the startup process.
  ProcessSample recovery;
  bool has_receiver = false;
  /// The end of the WAL that the receiver has flushed, if it has received any that was new.
  std::optional<Lsn> received_lsn;
  /// A new connection waits for a lock.
  bool has_waiting_login = false;
};

ServerActivity read_server_activity(const LockFile& lock_file);

/// Returns the WAL file that a starting server replays or waits for, or an empty string if its
/// process title does not show one. It is also empty while the server streams into that file,
/// because a slow log host, or a long transaction on the primary, can keep a standby from opening.
std::string find_replayed_file(const LockFile& lock_file);

}  // namespace walwitness::postgres
