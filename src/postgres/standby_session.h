#pragma once

#include <set>

#include "postgres/client_handshake.h"
#include "postgres/compressing_connection.h"
#include "postgres/replication_command.h"
#include "postgres/wal_sender.h"

namespace walwitness::postgres {

/// Answers the replication commands of one standby or pg_receivewal, on its stream's shard.
class StandbySession {
 public:
  /// A client that sends nothing for this long is disconnected.
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(30);
  /// Slot synchronization sleeps for up to 30 s between its queries.
  static constexpr Duration kSqlSilenceTimeout = std::chrono::seconds(90);

  /// `compressor` is that of the stream's forwarder loop, or without one, of the stream's loop.
  StandbySession(ClusterView& cluster, std::unique_ptr<Client> client,
                 const std::shared_ptr<WalCompressor>& compressor);

  /// Called when the session is new, and whenever the stream's role or configuration changes.
  void handle_state_change();
  void handle_tick(TimePoint now);

  void close(const Error& error);
  /// A closed session waits only for its destruction.
  bool is_closed() const { return state_ == State::kClosed; }
  /// The feedback of a slot's owner also stays with the slot.
  Feedback get_feedback() const {
    return sender_ || (replica_.empty() && !is_closed()) ? feedback_ : Feedback();
  }

  // For SlotOwnership.

  bool is_claiming_slot(const std::string& replica) const {
    return !is_closed() && replica_ == replica;
  }
  bool owns_slot() const { return slot_limit_lsn_.has_value(); }
  /// Records the end of the log that the client claims to have, unless it is silent.
  void begin_position_check();
  std::optional<Lsn> get_checked_lsn() const { return checked_lsn_; }
  bool has_unchecked_position() const { return checked_lsn_ != get_claimed_lsn(); }
  /// Lets the session advance the slot up to `limit_lsn`. nullopt takes the slot away.
  void set_slot_limit(std::optional<Lsn> limit_lsn);

 private:
  enum class State : uint8_t {
    kWaitingForStream,
    kReady,
    kStreaming,
    /// CopyDone was sent, and the client's is outstanding.
    kEndingTimeline,
    kClosed,
  };
  using CommandResult = tl::expected<void, SqlError>;

  std::optional<Lsn> get_claimed_lsn() const;
  void send_greeting();
  void process_input();
  Status handle_message(const ClientMessage& message);
  Status handle_copy_data(std::string_view body);

  void run_query(std::string_view text);
  CommandResult run_command(const ReplicationCommand& command, const ClusterMetadata& metadata);
  Lsn get_identified_lsn() const;
  CommandResult show_setting(const std::string& name, const ClusterMetadata& metadata);
  CommandResult send_history_file(TimelineId timeline, const ClusterMetadata& metadata);
  CommandResult create_slot(const ReplicationCommand& command);
  void read_slot(const std::string& name, const ClusterMetadata& metadata);
  CommandResult drop_slot(const std::string& name);
  CommandResult start_replication(const ReplicationCommand& command,
                                  const ClusterMetadata& metadata);
  const Member* find_replica(const std::string& slot_name) const;

  void finish_replication(const std::optional<TimelineRange>& ended_timeline);
  void fail_replication(const SqlError& error);
  void send_result(std::string_view tag, const std::vector<Column>& columns);
  void send_keepalive(bool is_reply_requested);
  void send(std::string_view messages) { client_->connection->send_copy(messages); }

  ClusterView& cluster_;
  AdapterStream& stream_;
  std::unique_ptr<Client> client_;
  State state_ = State::kWaitingForStream;
  bool is_reading_paused_ = false;
  TimePoint receive_time_;
  TimePoint keepalive_time_;
  /// See ClusterView::request_term_check.
  const uint64_t term_request_index_;
  /// A keepalive has carried kConfirmedEndFlag.
  bool has_sent_confirmed_end_ = false;
  /// Set by the first TIMELINE_HISTORY: an earlier session of the replica ended among skipped IDs.
  std::optional<bool> may_target_skipped_timeline_;
  /// Temporary slots exist only as names, and retain no log.
  std::set<std::string> temporary_slots_;
  /// The replica that the last START_REPLICATION named, if any.
  std::string replica_;
  std::optional<Lsn> checked_lsn_;
  std::optional<Lsn> slot_limit_lsn_;
  const SentByteCount sent_bytes_ = std::make_shared<std::atomic<uint64_t>>();
  std::unique_ptr<WalSender> sender_;
  std::optional<TimelineRange> ended_timeline_;
  Feedback feedback_;
  bool has_sent_feedback_ = false;
};

}  // namespace walwitness::postgres
