#pragma once

#include "controller/database/node_client.h"
#include "postgres_control/archive/archive_plan.h"
#include "postgres_control/node/node_session.h"

namespace walwitness::postgres {

/// The first inherited segment that a primary lacks, and since when.
struct AwaitedSegment {
  std::string name;
  TimePoint first_time;
};

/// Implements DatabaseDriver::maintain_archive: carries out the plans of archive_plan.h, and tells
/// the witness how far the primary has archived.
class ArchiveKeeper {
 public:
  ArchiveKeeper(EventLoop& loop, SessionPool& sessions, NodeClient& witnesses)
      : loop_(loop), sessions_(sessions), witnesses_(witnesses) {}

  void start_round(const Configuration& configuration, const StreamStatus& witness,
                   Callback<std::optional<Duration>> on_done);
  /// Records that a node of `stream` has an archive.
  void add_archiving_stream(const std::string& stream) { archiving_streams_.insert(stream); }
  /// Returns a callback that passes the seal's response to `on_done`, with the archive state that
  /// the primary knows. That is read in parallel, because commits wait for the seal.
  Callback<SealResponse> add_state_to_seal(const Configuration& base, const Member& node,
                                           Duration timeout, Callback<SealResponse> on_done);

 private:
  void read_state(const Configuration& configuration, Duration timeout,
                  const Callback<ArchiveState>& on_done);

  EventLoop& loop_;
  SessionPool& sessions_;
  NodeClient& witnesses_;
  /// By stream: the start of the last round that could read the archive.
  std::map<std::string, TimePoint> read_times_;
  /// By stream.
  std::map<std::string, AwaitedSegment> awaited_segments_;
  std::set<std::string> archiving_streams_;
};

}  // namespace walwitness::postgres
