#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "postgres/cluster_view.h"
#include "postgres/wal_scanner.h"
#include "postgres/wire.h"
#include "replication/log_queue.h"
#include "walwitness/lifetime.h"

namespace walwitness::postgres {

/// Sends one timeline's committed log to a client in COPY BOTH mode, across term changes.
///
/// Every message ends at a record end or a page boundary, because a standby can otherwise wait for
/// further log before it replays a complete record. The slot moves only to record ends, so the
/// segment in which the standby's partial record starts stays stored.
class WalSender {
 public:
  /// How long a client waits for a term change, or for the witness to reach its start position.
  static constexpr Duration kMaxWait = std::chrono::seconds(5);

  /// Either handler may destroy the sender, and is invoked at most once.
  struct Handlers {
    /// All of `timeline` was sent, and a later timeline has committed log.
    std::function<void(TimelineRange timeline)> on_timeline_end;
    std::function<void(SqlError error)> on_failed;
  };

  struct Output {
    Connection& connection;
    /// See SentByteCount.
    std::atomic<uint64_t>& sent_bytes;
    /// `connection` is from compress_connection, and so adds to `sent_bytes` itself.
    bool is_compressed = false;
    /// See kStoredEndOption. Requires `is_compressed`, unless it is 0.
    Lsn stored_end_lsn;
  };

  /// `replica` is empty for a client that names no slot. `timeline` is in the stream's history.
  /// `term_request_index` is the session's result of ClusterView::request_term_check.
  WalSender(ClusterView& cluster, Output output, std::string replica,
            std::optional<Lsn> slot_limit_lsn, Lsn start_lsn, TimelineId timeline,
            uint64_t term_request_index, Handlers handlers);

  /// Sends what is committed and fits the connection's queue. Can invoke a handler.
  void send_available_wal();
  /// The same, but only if a full queue has stopped the sender. Other log waits for the stream's
  /// next forwarding, so that messages are large, and the same for all current standbys.
  void resume_sending();
  TimelineId get_timeline() const { return timeline_.timeline; }
  /// Fails if the client has replayed log that is not in the stream's history.
  Status handle_status(const StandbyStatus& status);
  /// Returns the end of the log that the client claims to have.
  Lsn get_client_lsn() const { return std::max(start_lsn_, client_flush_lsn_); }
  /// With a limit, the sender holds the replica's slot and advances it at most to the limit.
  /// Without one, it reads as any other client does. Can invoke a handler.
  void set_slot_limit(std::optional<Lsn> limit_lsn);

 private:
  void open_reader();
  void handle_reader(Result<std::unique_ptr<StreamReader>> reader);
  void handle_reader_error(const Error& error);
  Status check_history();
  /// Both return false if no log was available.
  bool skip_client_log();
  bool send_next_message();
  Lsn find_record_end() const;
  void report_flush_lsn();
  void fail(const Error& error);

  ClusterView& cluster_;
  AdapterStream& stream_;
  const Output output_;
  const std::string replica_;
  std::optional<Lsn> slot_limit_lsn_;
  const Lsn start_lsn_;
  const uint64_t term_request_index_;
  Handlers handlers_;
  TimelineRange timeline_;
  uint64_t metadata_version_ = 0;
  WalLayout layout_;
  /// The core history that the sent log follows. Empty until the first reader is open.
  History history_;
  std::unique_ptr<StreamReader> reader_;
  /// reader_ is from create_stored_log_reader.
  bool is_reading_stale_log_ = false;
  bool is_opening_ = false;
  bool is_queue_full_ = false;
  /// Whether slot_limit_lsn_ was set when reader_ was requested.
  bool is_slot_reader_ = false;
  TimePoint open_deadline_;
  /// The next position of reader_ while that is below start_lsn_, and otherwise start_lsn_.
  Lsn skipped_lsn_;
  /// Read but not sent.
  LogQueue unsent_;
  /// Ascending record ends that were sent, but that the client has not reported as durable.
  std::deque<Lsn> record_end_lsns_;
  Lsn record_end_lsn_;
  Lsn client_flush_lsn_;
  /// The client's first apply_lsn, which each new reader gets first.
  Lsn resume_lsn_;
  std::vector<Bytes> parts_;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
