#pragma once

#include "client/log_applier.h"
#include "client/witness_session.h"
#include "walwitness/log_reader.h"
#include "walwitness/log_writer.h"

namespace walwitness {

/// The reader session of one term: verifies the log from the witness, appends it to the local log,
/// and reports the durable position. Only on_stopped may destroy the receiver. The log can end
/// inside a record afterwards.
class LogReceiver {
 public:
  /// Reading pauses while more than this is not durable, or durable and not applied.
  static constexpr uint64_t kWindowBytes = 16 * kMiB;

  /// Have the meaning of LogReader::Handlers. All are required.
  struct Handlers {
    std::function<void(Lsn witness_flush_lsn)> on_connected;
    std::function<void(const std::vector<Slot>& slots)> on_slots;
    std::function<void(const Error& error)> on_stopped;
  };

  /// `log` is a prefix of configuration.history. `log` and `applier` must outlive the receiver.
  /// For `incarnation`, see OpenReader. A record far above `max_record_bytes` requires a resync.
  LogReceiver(EventLoop& loop, const Configuration& configuration, const std::string& replica_name,
              Incarnation incarnation, LogStore& log, LogApplier& applier, Handlers handlers,
              uint64_t max_record_bytes = kMaxRecordBytes);

  /// Must be called when the log's durable position or the applied position has advanced.
  void handle_progress();
  /// See LogReader::set_configuration.
  void set_configuration(const Configuration& configuration);

 private:
  WitnessSession::Handlers create_session_handlers();
  void send_open_request(Channel& channel);
  Status open_session(const Frame& frame);
  Status receive_frame(const Frame& frame);
  Status receive_log(const Frame& frame);
  void update_flow_control();
  void send_keepalive();
  void send_progress();

  OpenReader open_request_;
  const History history_;
  uint64_t revision_;
  Member owner_;
  LogStore& log_;
  LogApplier& applier_;
  Handlers handlers_;
  const uint64_t max_record_bytes_;
  std::unique_ptr<RecordScanner> scanner_;
  Lsn reported_lsn_;
  Lsn reported_replay_lsn_;
  Duration idle_duration_{};
  std::unique_ptr<Timer> progress_timer_;
  WitnessSession session_;
};

}  // namespace walwitness
