#pragma once

#include <cstdint>
#include <string>

/// Decides what an agent does about its node. Performs no I/O.
namespace walwitness::postgres {

enum class ServerState : uint8_t {
  kRunning,
  kStopping,
  kShutDown,  ///< By a smart or fast shutdown that no agent or controller requested.
  kStopped,   ///< By a crash, an immediate shutdown, a failed start, the agent or a controller.
  kNoData,    ///< The directory is empty, or a rejoin has changed a part of it.
};

enum class Membership : uint8_t {
  kUnknown,  ///< The registry does not answer, or the stream is being reconfigured.
  kNone,     ///< The stream does not exist or does not list the node.
  kPrimary,
  kReplica,
  kManaged,  ///< A cluster manager starts and repairs the node.
};

struct NodeObservation {
  ServerState server = ServerState::kRunning;
  /// The server starts, or runs, as a standby.
  bool is_standby = false;
  Membership membership = Membership::kUnknown;
  /// For a replica: why the log alone cannot bring it up to date. Empty if it can.
  std::string defect;
  /// The defect is that the log which the node needs is gone.
  bool needs_new_data = false;
  /// The agent's starts since the server last streamed, or ran for a while.
  int start_count = 0;
  /// The agent has replaced the data because of failed starts, and the server has not run since.
  bool has_replaced_data = false;
  /// False if the witness has no primary from which data could be copied.
  bool has_primary = true;
  /// See BlockedStandby.
  bool must_fork = false;
  /// See RestartLock.
  bool may_restart = false;
};

struct RepairAction {
  enum class Kind : uint8_t { kNone, kWait, kStart, kRejoin, kReplaceData, kFork, kRestart };
  Kind kind = Kind::kNone;
  std::string reason;
};

RepairAction choose_repair(const NodeObservation& node);

}  // namespace walwitness::postgres
