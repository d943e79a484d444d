#include "kv/session.h"

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/logging.h"

namespace walwitness::kv {
namespace {

/// A connection is not read while it has more than this waiting to start, or waiting to be sent.
constexpr size_t kMaxWaitingRequestCount = 4096;
constexpr size_t kMaxWaitingRequestBytes = 4 * kMiB;
constexpr size_t kMaxHeldOutputBytes = 4 * kMiB;
constexpr size_t kMaxPendingWriteCount = 65536;
/// A status or a number always fits.
constexpr size_t kMinReplyLimitBytes = 256;
/// A silent client of another stream must not keep one of the limited connections. This is longer
/// than the TLS handshake timeout, so the peer's name is known by then.
constexpr Duration kAuthorizationTimeout = std::chrono::seconds(11);

constexpr std::string_view kNotPrimaryError =
    "READONLY this node is not the primary; the command was not executed";

std::string format_append_error(const Error& error) {
  if (error.code == ErrorCode::kNotPrimary) return std::string(kNotPrimaryError);
  if (error.code == ErrorCode::kOverloaded) return "OVERLOADED " + error.message;
  return fmt::format("ERR {}", error);
}

}  // namespace

Session::Session(Server& server, uint64_t session_id, std::unique_ptr<Connection> connection)
    : server_(server),
      session_id_(session_id),
      connection_(std::move(connection)),
      deadline_timer_(server.loop_.create_timer([this] { handle_deadline(); })),
      output_timer_(server.loop_.create_timer([this] {
        announce_close(
            {ErrorCode::kLimitExceeded,
             "the unread replies exceed half of --client-memory, and the client reads none"});
        server_.remove_session(session_id_);
      })) {
  connection_->set_handlers(
      {.on_data = [this](const Bytes& data) { receive_data(data); },
       .on_sent = [this] { handle_sent_output(); },
       .on_closed = [this](const Error&) { server_.remove_session(session_id_); }});
  schedule_processing();
  authorization_timer_ = server.loop_.create_timer([this] {
    if (!authorize_client()) server_.remove_session(session_id_);
  });
  authorization_timer_->start(kAuthorizationTimeout);
}

void Session::schedule_processing() {
  has_seen_replica_ |= server_.role_ == NodeRole::kReplica;
  has_seen_primary_ |= server_.role_ == NodeRole::kPrimary ||
                       (server_.role_ == NodeRole::kSealed && !has_seen_replica_);
  if (std::exchange(is_processing_scheduled_, true)) return;
  server_.loop_.defer(lifetime_.guard([this] {
    is_processing_scheduled_ = false;
    process_requests();
  }));
}

void Session::take_write_turn() {
  is_awaiting_turn_ = false;
  has_write_turn_ = true;
  process_requests();
}

void Session::resume_processing() {
  const Duration wait_duration = server_.loop_.get_time() - *std::exchange(enqueue_time_, {});
  if (!requests_.empty() && !is_request_blocked_) {
    resume_time_ = std::min(std::max(requests_.front().arrival_time, resume_time_) + wait_duration,
                            server_.loop_.get_time());
  }
  process_requests();
}

bool Session::can_start_request() const {
  return !requests_.empty() && !is_output_full() && held_output_bytes_ < kMaxHeldOutputBytes;
}

void Session::start_requests() {
  SessionScheduler& scheduler = server_.scheduler_;
  bool has_request = can_start_request();
  for (TimePoint time = server_.loop_.get_time(); has_request || input_.get_size() > 0;
       time = scheduler.record_work(time)) {
    // A write that lost its turn here could find the space taken every time.
    const bool uses_write_turn =
        has_write_turn_ && has_request && requests_.front().access == Access::kWrite;
    if (!scheduler.has_time() && !uses_write_turn) {
      if (enqueue_time_) return;
      enqueue_time_ = time;
      return scheduler.enqueue_session(session_id_);
    }
    if (!has_request) {
      parse_input();
      has_request = can_start_request();
      continue;
    }
    is_request_blocked_ = !try_start_request(requests_.front());
    if (!is_request_blocked_) {
      request_bytes_ -= requests_.front().held_bytes;
      requests_.pop_front();
      ++first_request_index_;
    }
    has_request = !is_request_blocked_ && can_start_request();
  }
}

/// May destroy the session.
void Session::process_requests() {
  if (was_output_full_) resume_time_ = server_.loop_.get_time();
  start_requests();
  has_write_turn_ = false;
  was_output_full_ = is_output_full();
  const bool is_input_full =
      requests_.size() > kMaxWaitingRequestCount || request_bytes_ > kMaxWaitingRequestBytes;
  connection_->set_reading_paused(is_closing_ || is_input_full || enqueue_time_.has_value());
  if (is_input_full && was_output_full_ && !output_timer_->is_started()) {
    output_timer_->start(server_.options_.commit_timeout);
  }
  if (!pending_writes_.empty() || !requests_.empty()) {
    const TimePoint deadline = pending_writes_.empty() ? get_deadline(requests_.front())
                                                       : pending_writes_.front().deadline;
    // Without a time slice, only a pending write can time out.
    const bool can_expire = !pending_writes_.empty() || !enqueue_time_;
    if (!deadline_timer_->is_started() && !is_output_full() && can_expire) {
      deadline_timer_->start(deadline - server_.loop_.get_time());
    }
  } else if (is_closing_ && connection_->get_queued_bytes() == 0) {
    return server_.remove_session(session_id_);
  }
  server_.record_memory_usage(session_id_, count_held_bytes());
}

TimePoint Session::get_deadline(const Request& request) const {
  return std::max(request.arrival_time, resume_time_) + server_.options_.commit_timeout;
}

size_t Session::count_held_bytes() const {
  return sizeof(Session) + input_.get_size() + parser_.get_buffered_bytes() +
         (transaction_ ? transaction_->commands.size() : 0) + request_bytes_ +
         pending_writes_.size() * sizeof(PendingWrite) + held_output_bytes_ +
         connection_->get_queued_bytes();
}

bool Session::is_output_full() const {
  return connection_->get_queued_bytes() >= server_.options_.client_memory_bytes / 2;
}

/// The replies of a connection never exceed client_memory_bytes, even if it is the only one.
size_t Session::get_reply_limit() const {
  const uint64_t total_bytes = server_.options_.client_memory_bytes;
  const uint64_t free_bytes =
      subtract_saturating(total_bytes, connection_->get_queued_bytes() + held_output_bytes_);
  return std::max(kMinReplyLimitBytes, std::min(total_bytes / 2, free_bytes));
}

/// The client would take the error for the outcome of a pending write, which can still commit.
void Session::announce_close(const Error& error) {
  log_warning("closing the connection of client {}: {}", connection_->get_peer_address(), error);
  if (pending_writes_.empty()) send_reply(Reply().add_error(fmt::format("ERR {}", error)));
}

bool Session::try_start_request(Request& request) {
  if (request.access == Access::kNone) {
    execute_request(request);
    return true;
  }
  if (server_.role_ == NodeRole::kLoading) {
    send_reply(Reply().add_error("LOADING this node is catching up; the command was not executed"));
    return true;
  }
  return request.access == Access::kWrite ? try_append_write(request) : try_execute_read(request);
}

bool Session::try_append_write(Request& request) {
  if (server_.role_ == NodeRole::kSealed) return try_expire_request(request, kNotPrimaryError);
  if (pending_writes_.size() >= kMaxPendingWriteCount) return false;
  const bool has_turn =
      std::exchange(has_write_turn_, false) || server_.waiting_session_ids_.empty();
  if (server_.role_ == NodeRole::kPrimary && (!has_turn || server_.node_->is_full())) {
    if (!std::exchange(is_awaiting_turn_, true))
      server_.waiting_session_ids_.push_back(session_id_);
    return try_expire_request(request, "TIMEOUT earlier writes are not committing");
  }
  const TimePoint deadline = get_deadline(request);
  const TimePoint start_time = deadline - server_.options_.commit_timeout;
  const Result<Lsn> end_lsn =
      server_.node_->append(request.commands, server_.loop_.get_time() - start_time);
  if (!end_lsn) {
    send_reply(Reply().add_error(format_append_error(end_lsn.error())));
    return true;
  }
  server_.appended_writes_.push_back(
      {*end_lsn, session_id_, first_write_index_ + pending_writes_.size()});
  pending_writes_.push_back({deadline, request.command_count, request.reply.get_protocol()});
  return true;
}

bool Session::try_execute_read(Request& request) {
  const bool needs_confirmation = (has_seen_primary_ || request.expects_primary) &&
                                  !request.allows_stale_read &&
                                  first_request_index_ >= confirmed_request_index_;
  if (needs_confirmation && server_.role_ == NodeRole::kReplica) {
    send_reply(Reply().add_error(
        "READONLY this node is no longer the primary; send READONLY to read from it as a replica"));
    return true;
  }
  if (needs_confirmation && server_.role_ == NodeRole::kPrimary) confirm_term();
  if (!pending_writes_.empty()) return false;
  if (needs_confirmation) {
    return try_expire_request(request,
                              "TIMEOUT the witness did not confirm that this node is the primary");
  }
  // After a timeout of the writes before it, the rest of the pipeline times out with them.
  if (const TimePoint now = server_.loop_.get_time(); now < get_deadline(request))
    resume_time_ = now;
  execute_request(request);
  return true;
}

bool Session::try_expire_request(const Request& request, std::string_view message) {
  if (server_.loop_.get_time() < get_deadline(request)) return false;
  send_reply(Reply().add_error(message));
  return true;
}

void Session::execute_request(Request& request) {
  request.reply.limit_size(get_reply_limit());
  if (request.command_count) request.reply.add_array(*request.command_count);
  const Status status = execute_commands(server_.store_, request.commands, request.reply);
  CHECK(status, "a validated command failed: {}", status.error());
  const bool is_large = request.reply.get_text().size() > kMaxHeldOutputBytes;
  if (is_large && pending_writes_.empty())
    return connection_->send(Bytes(request.reply.take_text()));
  send_reply(request.reply);
}

void Session::confirm_term() {
  if (std::exchange(is_confirming_, true)) return;
  server_.node_->confirm_term(lifetime_.guard(
      [this, end_index = first_request_index_ + requests_.size()](const Status& status) {
        is_confirming_ = false;
        if (status) confirmed_request_index_ = end_index;
        schedule_processing();
      }));
}

void Session::send_reply(const Reply& reply) {
  if (pending_writes_.empty()) return connection_->send_copy(reply.get_text());
  pending_writes_.back().output += reply.get_text();
  held_output_bytes_ += reply.get_text().size();
}

Reply Session::begin_write_reply(uint64_t write_index) const {
  if (write_index < first_write_index_) return Reply::create_discarded();
  const PendingWrite& write = pending_writes_.at(write_index - first_write_index_);
  Reply reply(write.protocol);
  reply.limit_size(get_reply_limit());
  if (write.command_count) reply.add_array(*write.command_count);
  return reply;
}

void Session::complete_write(uint64_t write_index, const Reply& reply) {
  send_write_reply(write_index, reply.get_text());
}

void Session::withhold_reply(uint64_t write_index, const Reply& reply) {
  if (write_index < first_write_index_) return;
  pending_writes_.at(write_index - first_write_index_).withheld_reply = reply.get_text();
  held_output_bytes_ += reply.get_text().size();
  schedule_processing();
}

/// Records are applied in order, so the withheld replies are the first ones.
void Session::release_replies() {
  while (!pending_writes_.empty() && !pending_writes_.front().withheld_reply.empty()) {
    send_write_reply(first_write_index_, std::string(pending_writes_.front().withheld_reply));
  }
}

void Session::send_write_reply(uint64_t write_index, std::string_view text) {
  if (write_index < first_write_index_) return;
  PendingWrite& write = pending_writes_.at(write_index - first_write_index_);
  write.is_complete = true;
  write.output.insert(0, text);
  held_output_bytes_ += text.size();
  held_output_bytes_ -= std::exchange(write.withheld_reply, {}).size();
  for (; !pending_writes_.empty() && pending_writes_.front().is_complete; ++first_write_index_) {
    held_output_bytes_ -= pending_writes_.front().output.size();
    connection_->send_copy(pending_writes_.front().output);
    pending_writes_.pop_front();
  }
  schedule_processing();
}

void Session::handle_sent_output() {
  output_timer_->cancel();
  process_requests();
}

void Session::handle_deadline() {
  while (!pending_writes_.empty() && pending_writes_.front().deadline <= server_.loop_.get_time()) {
    complete_write(first_write_index_,
                   Reply().add_error(
                       pending_writes_.front().withheld_reply.empty()
                           ? "TIMEOUT the write is not yet durable on both the primary and the "
                             "witness; its outcome is unknown"
                           : "TIMEOUT no replica is active; the outcome of the write is unknown"));
  }
  process_requests();
}

}  // namespace walwitness::kv
