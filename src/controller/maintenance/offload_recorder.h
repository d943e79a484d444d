#pragma once

#include <map>

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Copies each owner's offloaded runs and slots to the stream's OffloadRecord, and raises the floor
/// below which objects may be deleted. Creating the record permits the first upload.
class OffloadRecorder {
 public:
  /// A stream with runs is written at most once per `interval`, and any other rarely.
  OffloadRecorder(const ControlContext& context, const ClusterState& cluster, Duration interval)
      : context_(context), cluster_(cluster), interval_(interval) {}

  /// Requires that this controller may act.
  void record_host_status(const HostStatus& host);

 private:
  struct MirrorReport {
    Term term;
    uint64_t revision = 0;
    Lsn needed_lsn;
  };
  struct StreamState {
    std::map<std::string, MirrorReport> mirrors;
    /// The last write, or the first report of the owner.
    std::optional<TimePoint> write_time;
    TimePoint next_write_time;
  };

  void update_record(const StoredStream& stream, const StreamStatus& status, bool has_store);
  /// Returns the lowest position that a listed witness needs, or 0 if one has not reported.
  static Lsn find_needed_lsn(const Configuration& active, const StreamStatus& owner,
                             const StreamState& state);
  void write_record(const StoredStream& stream, const OffloadRecord& record);

  ControlContext context_;
  const ClusterState& cluster_;
  Duration interval_;
  std::map<std::string, StreamState> streams_;
  size_t write_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
