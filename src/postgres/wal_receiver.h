#pragma once

#include "postgres/cluster_view.h"
#include "postgres/node_identity.h"
#include "postgres/overlap_check.h"
#include "postgres/round_trip_meter.h"
#include "postgres/wal_download.h"

namespace walwitness::postgres {

/// One connection to the primary, as its synchronous standby. In order:
///  1. The node is a primary of this cluster whose timeline history contains the stored log.
///  2. Its WAL equals the end of the stored log.
///  3. It has not restarted since the term began. Its disk could be from before a seal, and a
///     replaced witness would then find nothing wrong with its log.
///  4. Its metadata is made durable.
///  5. The writer opens. Only from here is any position reported, because PostgreSQL does not
///     validate a reported position, and keeps the highest.
class WalReceiver {
 public:
  /// The application_name in `options` also names the slot.
  /// `incarnation_options` are for kCheckIncarnation. `on_waiting` gets the cause of each wait for
  /// a promotion or the slot. `on_ended` must destroy the receiver.
  WalReceiver(ClusterView& cluster, PqOptions options, PqOptions incarnation_options,
              std::function<void(Error)> on_waiting, std::function<void(Error)> on_ended);

  bool is_acknowledging() const { return writer_ != nullptr; }
  /// Returns true if the node has left its recovery during this session.
  bool has_seen_promotion() const { return has_seen_promotion_; }
  /// Returns true while flow control keeps the primary's messages unread.
  bool is_throttled() const { return writer_ && is_throttled_; }
  /// Returns true if the witness stores log that it does not acknowledge.
  bool is_withholding() const { return progress_.flush_lsn < stream_.get_commit_lsn(); }
  /// Shows the stream that the primary is alive and has flushed up to `flush_lsn`, which another
  /// connection has found. Requires is_acknowledging().
  void record_liveness(Lsn flush_lsn);
  /// Returns the last known record end up to `end_lsn`, itself one, that the primary has flushed.
  Lsn find_committed_lsn(Lsn end_lsn) const {
    return end_lsn <= primary_flush_lsn_ ? end_lsn : flushed_record_end_lsn_;
  }
  /// Returns why the primary sends only flushed WAL although it was asked for more, if it does.
  std::string get_parallel_flush_problem() const;
  /// Requires is_acknowledging().
  void set_stall(PrimaryStall stall) { writer_->set_stall(stall); }
  std::string get_server_address() const { return connection_.get_server_address(); }
  void handle_slots_change() { send_status(/*is_reply_requested=*/false); }
  /// Can invoke on_ended.
  void handle_tick(const Feedback& feedback);

 private:
  void query_identity();
  /// Polls a node in recovery on the open connection. Ends the session with `error` unless the
  /// recovery ends within `remaining_count` polls.
  void wait_for_promotion(const Error& error, int remaining_count);
  Status check_identity(const NodeIdentity& identity) const;
  void handle_identity(Result<NodeIdentity> identity);
  void start_download();
  void handle_download_end(const Error& error);
  void handle_keepalive(const Keepalive& keepalive);
  void record_primary_flush(Lsn flush_lsn);
  void advance_commit_lsn(Lsn commit_lsn);
  bool should_hold(const WalData& wal) const;
  /// `data` is empty for a keepalive, and for WAL that is held.
  void handle_wal(Bytes data);
  void check_incarnation(Bytes first_data);
  void handle_incarnation(const std::string& incarnation, Bytes first_data);
  void save_metadata(Bytes first_data);
  void open_writer(Bytes first_data);
  void append_wal(Bytes data);

  void handle_progress(const WriterProgress& progress);
  void update_throttle();
  void send_status(bool is_reply_requested);
  void repeat_status();
  void relay_feedback(const Feedback& feedback);
  void end_session(Error error);

  ClusterView& cluster_;
  AdapterStream& stream_;
  const std::function<void(Error)> on_waiting_;
  std::function<void(Error)> on_ended_;
  const std::string slot_name_;
  ReplicationConnection connection_;
  const PqOptions incarnation_options_;
  std::unique_ptr<PqConnection> incarnation_connection_;
  ClusterMetadata metadata_;
  std::unique_ptr<OverlapCheck> overlap_;
  std::unique_ptr<WalDownload> download_;
  std::unique_ptr<StreamWriter> writer_;
  /// The parts of an incomplete message, which follow the writer's write_lsn.
  std::vector<Bytes> held_wal_;
  WriterProgress progress_;
  /// With the parallel flush: the primary's flush position, and the last one that was a record end.
  Lsn primary_flush_lsn_;
  Lsn flushed_record_end_lsn_;
  bool is_throttled_ = false;
  bool has_seen_promotion_ = false;
  bool has_copy_started_ = false;
  /// Counts the ticks since the last message, which is cheaper than a clock read per message.
  uint32_t silent_tick_count_ = 0;
  std::unique_ptr<Timer> repeat_timer_;
  std::unique_ptr<Timer> retry_timer_;
  int slot_retry_count_ = 0;
  /// A position was reported after repeat_timer_ was started.
  bool has_recent_report_ = false;
  RoundTripMeter round_trip_meter_;
  std::optional<Feedback> relayed_feedback_;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
