#pragma once

#include "tests/simulation/postgres/deployment.h"

namespace walwitness::simulation {

/// A model of the agent on one database node, whose every rejoin takes a base backup. It replaces
/// only data that cannot follow the stream, so a standby that is stuck fails the run.
class Agent {
 public:
  Agent(Deployment& deployment, PostgresNode& node);

 private:
  void schedule_check();
  void check_node();
  void handle_status(const StreamStatus& witness);
  void copy_primary(const Server& primary);
  void report_log(const Configuration& active, LogReport report);
  /// Returns an empty string if the node needs no rejoin.
  std::string find_defect() const;

  Deployment& deployment_;
  PostgresNode& node_;
  Duration interval_;
  /// A base backup that the witness has yet to confirm, and the term of its source.
  std::optional<ServerFiles> copy_;
  Term copy_term_;
};

}  // namespace walwitness::simulation
