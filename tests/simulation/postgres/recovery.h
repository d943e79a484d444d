#pragma once

#include "postgres/replication_connection.h"
#include "tests/simulation/postgres/server.h"

namespace walwitness::simulation {

/// In place of an SQLSTATE: the newest timeline forked before the checkpoint.
inline constexpr std::string_view kStartFailure = "not a child";

/// A standby's startup process and WAL receiver, after WaitForWALToBecomeAvailable in
/// xlogrecovery.c and WalReceiverMain in walreceiver.c.
class Recovery {
 public:
  explicit Recovery(Server& server);

  void request_promotion();
  void reload_settings();
  void wake_startup();
  /// As the module, while the log is unverified.
  bool are_reads_refused();

  /// As pg_last_wal_receive_lsn, or 0.
  Lsn get_receive_lsn() const { return receive_lsn_; }
  /// As pg_stat_wal_receiver.received_tli, or 0.
  TimelineId get_receiver_timeline() const { return connection_ ? receive_timeline_ : 0; }
  /// pg_stat_wal_receiver has no row until the receiver has connected.
  bool has_own_receiver() const { return connection_ && is_connected_ && !is_in_handover_; }
  bool has_handover_receiver() const { return connection_ && is_connected_ && is_in_handover_; }
  /// As GetStandbyFlushRecPtr.
  Lsn get_flush_lsn() const;
  const std::string& get_wait_event() const { return wait_event_; }
  /// Returns the SQLSTATE that ended the last WAL receiver, until another one receives WAL.
  const std::string& get_sqlstate() const { return sqlstate_; }

 private:
  enum class Source : uint8_t { kFiles, kStream, kRetryInterval, kNone };

  void advance_replay();
  bool replay_record();
  void handle_stream_failure();
  bool rescan_timelines();
  void begin_promotion();

  void start_receiver();
  void handle_identity(const Result<postgres::PqResult>& result);
  void fetch_history_files(TimelineId timeline, TimelineId last_timeline, const Task& on_done);
  void start_streaming();
  void handle_keepalive(std::string_view body);
  void handle_wal(const postgres::WalData& wal);
  void send_status();
  void stop_receiver();

  Server& server_;
  WalDirectory& wal_;
  ServerSettings settings_;
  ClusterMetadata target_;
  Source source_ = Source::kFiles;
  std::string wait_event_;
  bool is_promotion_requested_ = false;
  bool is_restart_requested_ = false;
  /// The end of what the startup process has read of its current page.
  Lsn buffered_lsn_;
  TimePoint failure_time_;
  std::unique_ptr<Timer> startup_timer_;

  std::unique_ptr<postgres::ReplicationConnection> connection_;
  std::unique_ptr<Timer> silence_timer_;
  std::unique_ptr<Timer> disk_timer_;
  bool is_in_handover_ = false;
  bool is_connected_ = false;
  std::string receiver_slot_;
  TimelineId receive_timeline_ = 0;
  Lsn receive_lsn_;
  /// The end of what the running receiver has written.
  Lsn write_lsn_;
  /// The first parts of a message, which libpq returns only as a whole.
  std::string message_wal_;
  std::string sqlstate_;
};

}  // namespace walwitness::simulation
