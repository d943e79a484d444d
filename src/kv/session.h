#pragma once

#include <deque>

#include "io/byte_queue.h"
#include "kv/commands.h"
#include "kv/server.h"

namespace walwitness::kv {

/// One client connection. Requests take effect and are answered in order. Consecutive writes are
/// appended without waiting for each other; a read waits for the connection's earlier writes.
class Session {
 public:
  Session(Server& server, uint64_t session_id, std::unique_ptr<Connection> connection);

  /// Returns the reply to which the write's commands add their results.
  Reply begin_write_reply(uint64_t write_index) const;
  /// Answers the write, unless it has timed out.
  void complete_write(uint64_t write_index, const Reply& reply);
  /// Keeps the reply until release_replies. The write can still time out.
  void withhold_reply(uint64_t write_index, const Reply& reply);
  void release_replies();
  /// Continues with the waiting requests later in this loop iteration.
  void schedule_processing();
  /// Continues at once, ahead of the sessions that wait for space. May destroy the session.
  void take_write_turn();
  /// Continues after a wait in SessionScheduler. May destroy the session.
  void resume_processing();
  /// Precedes the destruction of a session whose client has not closed it.
  void announce_close(const Error& error);

 private:
  /// A single command, or a whole transaction, that has not started.
  struct Request {
    Access access = Access::kNone;
    /// Logged commands. With Access::kNone, an empty value means that `reply` is the answer.
    std::string commands;
    /// Has the protocol that the connection had when the request arrived.
    Reply reply;
    /// Set for a transaction, whose replies form an array.
    std::optional<size_t> command_count;
    /// The value of READONLY when the request arrived.
    bool allows_stale_read = false;
    /// The node was a primary or a candidate when the request arrived.
    bool expects_primary = false;
    /// When the request was parsed.
    TimePoint arrival_time;
    /// Its part of request_bytes_.
    size_t held_bytes = 0;
  };
  struct PendingWrite {
    TimePoint deadline;
    std::optional<size_t> command_count;
    Protocol protocol = Protocol::kResp2;
    bool is_complete = false;
    /// Its reply once complete, followed by the replies of later requests that needed no waiting.
    std::string output;
    std::string withheld_reply;
  };

  void receive_data(const Bytes& data);
  /// Parses a bounded prefix of input_, which is not empty.
  void parse_input();
  Status authorize_client();
  void receive_command(std::string command);
  void refuse_command(Reply error);
  bool receive_session_command();
  Reply negotiate_protocol();
  void receive_exec();
  void enqueue_request(Request request);
  void enqueue_reply(Reply reply);
  Reply describe_replication() const;

  void process_requests();
  /// Starts and parses requests until all have to wait, or the sessions' time slice is used.
  void start_requests();
  bool can_start_request() const;
  /// Time that a request spends behind its own connection's reads and replies, or waiting for a
  /// time slice, does not count.
  TimePoint get_deadline(const Request& request) const;
  size_t count_held_bytes() const;
  /// Returns true if the client must read before a further request starts.
  bool is_output_full() const;
  size_t get_reply_limit() const;
  /// These return false if the request has to wait.
  bool try_start_request(Request& request);
  bool try_append_write(Request& request);
  bool try_execute_read(Request& request);
  bool try_expire_request(const Request& request, std::string_view message);
  void execute_request(Request& request);
  void confirm_term();

  void send_reply(const Reply& reply);
  void handle_sent_output();
  void send_write_reply(uint64_t write_index, std::string_view text);
  void handle_deadline();

  Server& server_;
  uint64_t session_id_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> deadline_timer_;
  /// Runs while neither side of the connection can send, because neither reads.
  std::unique_ptr<Timer> output_timer_;
  std::unique_ptr<Timer> authorization_timer_;
  /// Received bytes that wait for a time slice to be parsed.
  ByteQueue input_;
  RequestParser parser_;
  Arguments arguments_;

  /// Set between MULTI and EXEC.
  std::optional<Request> transaction_;
  Protocol protocol_ = Protocol::kResp2;
  bool is_transaction_aborted_ = false;
  bool allows_stale_read_ = false;
  /// Once true, reads without READONLY are never answered by a replica.
  bool has_seen_primary_ = false;
  /// Once true, a claim that never makes the node a primary does not set has_seen_primary_.
  bool has_seen_replica_ = false;
  bool is_authorized_ = false;
  bool is_closing_ = false;
  bool is_processing_scheduled_ = false;
  bool was_output_full_ = false;
  /// True while the session is in Server::waiting_session_ids_.
  bool is_awaiting_turn_ = false;
  bool has_write_turn_ = false;
  /// The first request could not start at its last attempt.
  bool is_request_blocked_ = false;
  /// Set while the session is in SessionScheduler's queue.
  std::optional<TimePoint> enqueue_time_;
  /// When the requests last ceased to wait for one of the connection's own reads or replies.
  TimePoint resume_time_;

  std::deque<Request> requests_;
  size_t request_bytes_ = 0;
  /// Requests and writes are numbered from 0. These are the numbers of the queues' first elements.
  uint64_t first_request_index_ = 0;
  uint64_t first_write_index_ = 0;
  std::deque<PendingWrite> pending_writes_;
  /// Total size of the output in pending_writes_.
  size_t held_output_bytes_ = 0;
  /// The term was confirmed after every request below this index had arrived.
  uint64_t confirmed_request_index_ = 0;
  bool is_confirming_ = false;
  Lifetime lifetime_;
};

}  // namespace walwitness::kv
