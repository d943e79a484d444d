#pragma once

#include <map>

#include "protocol/messages.h"

/// Messages that establish whether a failover would work. Each problem is a text that names a cause
/// and its fix, for people only: it can be truncated. See docs/wire-format.md.
namespace walwitness {

/// A restart that a database node needs, to load a setting on which a promise depends.
struct PendingRestart {
  /// Empty if the node needs no restart.
  std::string reason;
  /// The check has found problems, and the restart would end all of them.
  bool resolves_problems = false;
  WALWITNESS_FIELDS(reason, resolves_problems)
};

struct NodeReadiness {
  /// Why the node could not take its role in a new term.
  std::vector<std::string> problems;
  /// Why it cannot use a log host, by the host's name.
  std::map<std::string, std::string> host_problems;
  /// What a database node has applied.
  Lsn replay_lsn;
  /// One of the problems is that a copy of a failover slot is not usable yet, which a rejoin ends.
  bool needs_slot_copies = false;
  PendingRestart restart;
  /// Changes with the state that decides whether logins to and from the node succeed, so that they
  /// need not be repeated until then. A log host sets it if CheckReadiness::primary has no name.
  uint64_t fingerprint = 0;
  WALWITNESS_FIELDS(problems, host_problems, replay_lsn, needs_slot_copies, restart, fingerprint)
};

/// Makes a log host or a native database node try, over fresh connections, what it would do in a
/// term whose primary is `primary`. Changes nothing.
struct CheckReadiness {
  static constexpr MessageType kType = MessageType::kCheckReadiness;
  using Response = NodeReadiness;
  Configuration configuration;
  /// If it has no name, a log host instead rewrites the marks that it stores for each new term.
  Member primary;
  /// The log hosts that the receiver would connect to.
  std::vector<Member> hosts;
  /// What has not finished by then is reported as a problem.
  Duration timeout{};
  WALWITNESS_FIELDS(configuration, primary, hosts, timeout)
};

/// Returns the CheckReadiness::timeout whose answer arrives within `timeout`.
inline Duration get_remote_timeout(Duration timeout) {
  return timeout * 3 / 4;
}

struct ReplicaReadiness {
  std::string name;
  /// Empty if the replica passed its last check.
  std::string problem;
  /// The log host with which it passed.
  std::string log_host;
  /// What it had applied then.
  Lsn replay_lsn;
  /// Its priority is 0.
  bool needs_operator = false;
  /// It runs on the primary's machine.
  bool is_colocated = false;
  /// These two repeat its NodeReadiness.
  bool needs_slot_copies = false;
  PendingRestart restart;
  WALWITNESS_FIELDS(name, problem, log_host, replay_lsn, needs_operator, is_colocated,
                    needs_slot_copies, restart)
};

/// The leading controller's findings for one term of a stream.
struct StreamReadiness {
  std::string stream;
  Term term;
  /// Why no failover would work, whichever replica is chosen.
  std::string problem;
  std::vector<ReplicaReadiness> replicas;
  /// False if the stream's maintenance pause or the controller's option forbids promotions.
  bool is_auto_failover_enabled = true;
  WALWITNESS_FIELDS(stream, term, problem, replicas, is_auto_failover_enabled)
};

/// Sent by the leading controller to each log host, which adds the findings to the status of its
/// streams until they expire.
struct ReportReadiness {
  static constexpr MessageType kType = MessageType::kReportReadiness;
  static constexpr Duration kInterval = std::chrono::seconds(1);
  static constexpr Duration kValidity = std::chrono::seconds(5);
  using Response = EmptyResponse;
  std::vector<StreamReadiness> streams;
  WALWITNESS_FIELDS(streams)
};

}  // namespace walwitness
