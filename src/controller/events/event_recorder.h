#pragma once

#include <deque>

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/events/pause_meter.h"
#include "registry/event_log.h"

namespace walwitness {

/// Logs the events of all streams, adds the pause of each term, and copies them from the stream
/// records to the history keys. No reconfiguration waits for it. Every controller has one: a write
/// only adds to the value that it replaces, so concurrent writers lose nothing.
class EventRecorder {
 public:
  /// What the controller does besides.
  struct Activity {
    bool is_leader = false;
    bool has_failover = false;
  };

  EventRecorder(const ControlContext& context, const ClusterState& cluster)
      : context_(context), cluster_(cluster) {}

  /// Follows the registry's watch, once `cluster` has applied `entry`.
  void apply_entry(const RegistryEntry& entry);
  /// `report` is from a listed witness, and answers a request of `request_time`.
  void record_report(TimePoint request_time, const StreamStatus& report);
  /// Starts the writes that are due. Call it periodically, while no rollback is reported.
  void write_events(Activity activity);

  /// Returns the events in the stream's history key.
  EventLog list_stored_events(const std::string& stream) const;
  /// Returns the StreamEvent::time of the stream's last override, or 0.
  Duration get_override_time(const std::string& stream) const;

 private:
  struct StreamState {
    /// Has revision 0 if the key does not exist.
    RegistryEntry history_entry;
    /// The last one that was seen, which the next is compared with.
    std::optional<StreamRecord> record;
    /// The events and pauses that the history key may lack.
    EventLog unstored_events;
    /// When the oldest of them was seen, or the last write began.
    TimePoint wait_start_time;
    PauseMeter pause_meter;
    Duration override_time{};
  };

  void follow_record(const std::string& stream, const StreamRecord& record);
  void add_event(const std::string& stream, const StreamEvent& event);
  /// Returns false if the stream needs no write.
  bool start_write(const std::string& stream, StreamState& state);

  ControlContext context_;
  const ClusterState& cluster_;
  std::map<std::string, StreamState> streams_;
  /// Those with unstored_events, oldest first.
  std::deque<std::string> queued_streams_;
  size_t write_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
