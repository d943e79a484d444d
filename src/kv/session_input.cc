// The part of Session that turns received bytes into requests.
#include "base/check.h"
#include "kv/session.h"
#include "protocol/identity.h"

namespace walwitness::kv {

void Session::receive_data(const Bytes& data) {
  std::string_view input = data.view();
  const Status authorization = authorize_client();
  while (!is_closing_) {
    Result<std::optional<std::string>> command =
        authorization ? parser_.parse_next(input) : make_error(authorization.error());
    if (!command) {
      enqueue_reply(Reply().add_error(fmt::format("ERR {}", command.error())));
      is_closing_ = true;
    } else if (command->has_value()) {
      receive_command(std::move(**command));
    } else {
      break;
    }
  }
  process_requests();
}

Status Session::authorize_client() {
  if (is_authorized_) return {};
  ASSIGN_OR_RETURN(const Identity identity, parse_identity(connection_->get_peer_name()));
  RETURN_IF_ERROR(authorize_session(identity, server_.options_.node.stream, identity.name));
  is_authorized_ = true;
  return {};
}

void Session::receive_command(std::string command) {
  std::string_view input = command;
  CHECK(take_command(input, arguments_), "the parser returned a malformed command");
  if (receive_session_command()) return;
  Result<const Command*> found = find_command(arguments_);
  if (found && transaction_ && transaction_->commands.size() + command.size() > kMaxRequestBytes) {
    found = make_error(ErrorCode::kLimitExceeded, "ERR the transaction exceeds {} bytes",
                       kMaxRequestBytes);
  }
  if (!found) {
    is_transaction_aborted_ = transaction_.has_value();
    return enqueue_reply(Reply().add_error(found.error().message));
  }
  if (!transaction_) return enqueue_request({(*found)->access, std::move(command)});
  transaction_->access = std::max(transaction_->access, (*found)->access);
  transaction_->commands += command;
  ++*transaction_->command_count;
  enqueue_reply(Reply().add_status("QUEUED"));
}

/// Handles the commands that concern the connection or the node. Returns false for any other.
bool Session::receive_session_command() {
  const std::string_view name = arguments_[0];
  Reply reply;
  if (is_keyword(name, "exec") && transaction_) {
    receive_exec();
    return true;
  }
  if (is_keyword(name, "multi")) {
    transaction_ ? reply.add_error("ERR MULTI calls can not be nested") : reply.add_status("OK");
    if (!transaction_) transaction_ = Request{.command_count = 0};
  } else if (is_keyword(name, "exec") || is_keyword(name, "discard")) {
    transaction_ ? reply.add_status("OK")
                 : reply.add_error(fmt::format("ERR {} without MULTI", name));
    transaction_.reset();
    is_transaction_aborted_ = false;
  } else if (is_keyword(name, "quit")) {
    reply.add_status("OK");
    is_closing_ = true;
  } else {
    const bool is_info = is_keyword(name, "info");
    if (!is_info && !is_keyword(name, "readonly") && !is_keyword(name, "readwrite")) return false;
    if (transaction_) {
      is_transaction_aborted_ = true;
      reply.add_error(fmt::format("ERR {} is not allowed inside MULTI", name));
    } else if (is_info) {
      reply = describe_replication();
    } else {
      allows_stale_read_ = is_keyword(name, "readonly");
      reply.add_status("OK");
    }
  }
  enqueue_reply(std::move(reply));
  return true;
}

void Session::receive_exec() {
  Request request = *std::exchange(transaction_, std::nullopt);
  if (!std::exchange(is_transaction_aborted_, false)) return enqueue_request(std::move(request));
  enqueue_reply(Reply().add_error("EXECABORT Transaction discarded because of previous errors."));
}

void Session::enqueue_request(Request request) {
  request.allows_stale_read = allows_stale_read_;
  request.deadline = server_.loop_.get_time() + server_.options_.commit_timeout;
  request_bytes_ += request.commands.size();
  requests_.push_back(std::move(request));
}

void Session::enqueue_reply(Reply reply) {
  enqueue_request({.reply = std::move(reply)});
}

Reply Session::describe_replication() const {
  const DatabaseNodeStatus status = server_.get_status();
  return Reply().add_string(fmt::format(
      "# Replication\r\nrole:{}\r\nloading:{:d}\r\nsealed:{:d}\r\nterm:{}\r\nflush_lsn:{}\r\n"
      "applied_lsn:{}\r\n",
      status.role == NodeRole::kPrimary || status.role == NodeRole::kSealed ? "primary" : "replica",
      status.role == NodeRole::kLoading, status.role == NodeRole::kSealed, status.term,
      status.flush_lsn, status.applied_lsn));
}

}  // namespace walwitness::kv
