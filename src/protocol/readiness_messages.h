#pragma once

#include <map>

#include "protocol/messages.h"

/// Messages that establish whether a failover would work. See docs/wire-format.md.
namespace walwitness {

/// Each text names a cause and its fix.
struct NodeReadiness {
  /// Why the node could not become the primary.
  std::vector<std::string> problems;
  /// Why it cannot use a log host, by the host's name.
  std::map<std::string, std::string> host_problems;
  /// What the node has applied.
  Lsn replay_lsn;
  WALWITNESS_FIELDS(problems, host_problems, replay_lsn)
};

}  // namespace walwitness
