#pragma once

#include "tests/simulation/postgres/deployment.h"

namespace walwitness::simulation {

/// Checks on the log hosts' disks that they keep the log which an override has dropped, and that
/// they orphan none without an override.
class OrphanOracle {
 public:
  explicit OrphanOracle(Deployment& deployment);

  void check_disks();

 private:
  struct DroppedLog {
    const PostgresNode* host;
    /// The bits of an incarnation that change if the disk is erased.
    uint64_t journal_id;
    Lsn begin_lsn;
    std::string data;
  };

  void record_dropped_logs();

  Deployment& deployment_;
  std::vector<DroppedLog> dropped_logs_;
};

}  // namespace walwitness::simulation
