#pragma once

#include "controller/node_client.h"
#include "postgres_control/archive_plan.h"
#include "postgres_control/node_session.h"

namespace walwitness::postgres {

/// Implements DatabaseDriver::maintain_archive: carries out the plans of archive_plan.h, and tells
/// the witness how far the primary has archived.
class ArchiveKeeper {
 public:
  ArchiveKeeper(SessionPool& sessions, NodeClient& witnesses)
      : sessions_(sessions), witnesses_(witnesses) {}

  void start_round(const Configuration& configuration, const StreamStatus& witness,
                   Callback<std::optional<Duration>> on_done);

 private:
  SessionPool& sessions_;
  NodeClient& witnesses_;
  /// By stream: the counters when the archiver was first seen to fail on its current file.
  std::map<std::string, ArchiverCounters> first_failures_;
};

}  // namespace walwitness::postgres
