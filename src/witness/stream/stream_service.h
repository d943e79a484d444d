#pragma once

#include "witness/retention/slot_requests.h"
#include "witness/stream/service_reporter.h"

namespace walwitness {

/// Serves one term of one stream, by connecting acknowledgement, retention and forwarding. Exists
/// while the configuration lists the witness, sealed or not.
class StreamService {
 public:
  explicit StreamService(StreamContext context);
  ~StreamService();

  /// Closes the writer and stops the backfill. The metadata must already promise a higher term.
  void seal(const Error& error);
  /// Also closes the readers. Must precede destruction, unless the whole stream is destroyed.
  void close(const Error& error);

  /// Acts on a new revision, which can make the witness leave, or make it the owner.
  void apply_revision();
  /// See AdapterStream::skip_log.
  Status skip_log(Lsn start_lsn);

  Acknowledger& get_acknowledger() { return acknowledger_; }
  SlotRequests& get_slot_requests() { return slot_requests_; }
  ArchiveRetention& get_archive() { return retention_.get_archive(); }
  ReadPriority get_copy_priority(Lsn lsn) const {
    return slots_.get_copy_priority(lsn, retention_.get_limits().cap_bytes);
  }

  /// Acts on new positions: breaks slots, and notifies the writer and the readers.
  void update();
  void handle_saved();
  void handle_tick(TimePoint now);
  void fill_status(StreamStatus& status) const;

 private:
  void schedule_update();
  /// Returns true if it has raised commit_lsn. See StreamAdapter::is_durable_log_committed.
  bool advance_commit_lsn();
  bool is_idle() const;

  StreamContext context_;
  LogForwarder forwarder_;
  SlotFollower follower_{context_, [this] { schedule_update(); }};
  SlotTracker slots_{context_, forwarder_, follower_};
  StreamOffloader offloader_{context_, slots_, forwarder_.get_tail()};
  StreamRetention retention_{context_, slots_, offloader_};
  Acknowledger acknowledger_{context_, slots_, retention_, forwarder_.get_tail(),
                             [this] { schedule_update(); }};
  SlotRequests slot_requests_{context_, slots_, retention_, forwarder_};
  ServiceReporter reporter_{context_, forwarder_, slots_, retention_, acknowledger_};
  CounterShare starting_count_{context_.device.starting_stream_count, !context_.is_mirror()};
  const TimePoint start_time_;
  bool is_update_scheduled_ = false;
  TimePoint tick_time_;
  /// The log has not grown, and no slot has lagged, since this time.
  TimePoint idle_time_;
  Lsn idle_lsn_;
  Lifetime lifetime_;
};

}  // namespace walwitness
