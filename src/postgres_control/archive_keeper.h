#pragma once

#include "controller/node_client.h"
#include "postgres_control/archive_plan.h"
#include "postgres_control/node_session.h"

namespace walwitness::postgres {

/// Implements DatabaseDriver::maintain_archive: carries out the plans of archive_plan.h, and tells
/// the witness how far the primary has archived.
class ArchiveKeeper {
 public:
  ArchiveKeeper(EventLoop& loop, SessionPool& sessions, NodeClient& witnesses)
      : loop_(loop), sessions_(sessions), witnesses_(witnesses) {}

  void start_round(const Configuration& configuration, const StreamStatus& witness,
                   Callback<std::optional<Duration>> on_done);

 private:
  EventLoop& loop_;
  SessionPool& sessions_;
  NodeClient& witnesses_;
  /// By stream: the start of the last round that could read the archive.
  std::map<std::string, TimePoint> read_times_;
};

}  // namespace walwitness::postgres
