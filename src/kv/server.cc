#include "kv/server.h"

#include "base/check.h"
#include "kv/session.h"

namespace walwitness::kv {

Server::Server(EventLoop& loop, ServerOptions options, std::function<void(const Error&)> on_failed)
    : loop_(loop),
      options_(std::move(options)),
      on_failed_(std::move(on_failed)),
      store_(options_.partition_count),
      scheduler_(loop, [this](uint64_t session_id) {
        if (Session* session = find_session(session_id)) session->resume_processing();
      }) {}

Server::~Server() = default;

Result<std::unique_ptr<Server>> Server::open(EventLoop& loop, Registry& registry,
                                             const ServerOptions& options,
                                             std::function<void(const Error&)> on_failed) {
  std::unique_ptr<Server> server(new Server(loop, options, std::move(on_failed)));
  ASSIGN_OR_RETURN(
      server->listener_,
      loop.get_network().listen(options.listen_address,
                                std::bind_front(&Server::accept_connection, server.get())));
  DatabaseNodeOptions node_options = options.node;
  if (node_options.client_address.empty()) node_options.client_address = server->get_address();
  node_options.commit_timeout = options.commit_timeout;
  StateMachine& state_machine = *server;
  ASSIGN_OR_RETURN(server->node_, open_database_node(loop, registry, state_machine, node_options));
  return server;
}

void Server::accept_connection(std::unique_ptr<Connection> connection) {
  if (sessions_.size() >= get_connection_limit(loop_, options_.max_connection_count, 2)) {
    return connection->send_copy(Reply().add_error("ERR max number of clients reached").get_text());
  }
  const uint64_t session_id = ++last_session_id_;
  sessions_[session_id] = std::make_unique<Session>(*this, session_id, std::move(connection));
}

void Server::remove_session(uint64_t session_id) {
  client_memory_.set_usage(session_id, 0);
  sessions_.erase(session_id);
}

void Server::record_memory_usage(uint64_t session_id, size_t byte_count) {
  client_memory_.set_usage(session_id, byte_count);
  while (const std::optional<uint64_t> excess_id = client_memory_.find_excess_client()) {
    sessions_.at(*excess_id)->announce_close(client_memory_.make_limit_error());
    remove_session(*excess_id);
  }
}

void Server::apply_record(Lsn end_lsn, std::string_view payload) {
  if (has_failed_) return;
  const bool is_awaited = !appended_writes_.empty() && appended_writes_.front().end_lsn == end_lsn;
  Session* session = is_awaited ? find_session(appended_writes_.front().session_id) : nullptr;
  Reply reply = session != nullptr
                    ? session->begin_write_reply(appended_writes_.front().write_index)
                    : Reply::create_discarded();
  if (const Status status = execute_commands(store_, payload, reply); !status) {
    return handle_failure(
        {status.error().code, fmt::format("cannot apply the record that ends at lsn={}: {}",
                                          end_lsn, status.error().message)});
  }
  if (session != nullptr && node_->is_awaiting_replica()) {
    has_withheld_replies_ = true;
    std::exchange(session, nullptr)->withhold_reply(appended_writes_.front().write_index, reply);
  }
  if (session != nullptr) session->complete_write(appended_writes_.front().write_index, reply);
  if (is_awaited) appended_writes_.pop_front();
}

Session* Server::find_session(uint64_t session_id) const {
  const auto session = sessions_.find(session_id);
  return session != sessions_.end() ? session->second.get() : nullptr;
}

void Server::fail_writes_above(Lsn end_lsn, std::string_view message) {
  for (; !appended_writes_.empty() && appended_writes_.back().end_lsn > end_lsn;
       appended_writes_.pop_back()) {
    if (Session* session = find_session(appended_writes_.back().session_id)) {
      session->complete_write(appended_writes_.back().write_index, Reply().add_error(message));
    }
  }
}

void Server::abandon_records(Lsn end_lsn) {
  fail_writes_above(end_lsn,
                    "READONLY this node is no longer the primary; the write was not executed");
}

void Server::clear_state() {
  fail_writes_above(Lsn{}, "TIMEOUT this node is resyncing; the outcome of the write is unknown");
  store_.clear();
}

void Server::handle_role_change(NodeRole role) {
  if (has_failed_) return;
  role_ = role;
  for (const auto& [session_id, session] : sessions_) session->schedule_processing();
  handle_space_available();
}

void Server::handle_space_available() {
  if (has_withheld_replies_ && !node_->is_awaiting_replica()) {
    has_withheld_replies_ = false;
    for (const auto& [session_id, session] : sessions_) session->release_replies();
  }
  if (!waiting_session_ids_.empty()) loop_.defer(lifetime_.guard([this] { grant_write_turns(); }));
}

void Server::handle_failure(const Error& error) {
  handle_role_change(NodeRole::kLoading);
  if (!std::exchange(has_failed_, true)) on_failed_(error);
}

void Server::grant_write_turns() {
  while (!waiting_session_ids_.empty() && !node_->is_full()) {
    Session* session = find_session(waiting_session_ids_.front());
    waiting_session_ids_.pop_front();
    if (session != nullptr) session->take_write_turn();
  }
}

}  // namespace walwitness::kv
