// The part of Session that turns received bytes into requests.
#include "base/check.h"
#include "kv/session.h"
#include "protocol/identity.h"

namespace walwitness::kv {
namespace {

constexpr size_t kMaxIdleArgumentCount = 1024;
constexpr size_t kMaxParseBytes = 16 * kKiB;

}  // namespace

void Session::receive_data(const Bytes& data) {
  input_.append(data);
  process_requests();
}

void Session::parse_input() {
  std::string_view input = input_.get_parts().front().view().substr(0, kMaxParseBytes);
  const size_t input_bytes = input.size();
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
  if (arguments_.capacity() > kMaxIdleArgumentCount) arguments_ = Arguments();
  input_.remove_prefix(is_closing_ ? input_.get_size() : input_bytes);
}

Status Session::authorize_client() {
  if (is_authorized_) return {};
  ASSIGN_OR_RETURN(const Identity identity, parse_identity(connection_->get_peer_name()));
  RETURN_IF_ERROR(authorize_application(identity, server_.options_.node.stream));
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
  if (!found) return refuse_command(Reply().add_error(found.error().message));
  if (!transaction_)
    return enqueue_request({(*found)->access, std::move(command), Reply(protocol_)});
  // A malformed subcommand aborts the transaction, as in Redis.
  if ((*found)->name == "client") {
    Reply reply;
    (*found)->execute(server_.store_, arguments_, reply);
    if (reply.get_text().starts_with('-')) return refuse_command(std::move(reply));
  }
  transaction_->access = std::max(transaction_->access, (*found)->access);
  transaction_->commands += command;
  ++*transaction_->command_count;
  enqueue_reply(Reply().add_status("QUEUED"));
}

void Session::refuse_command(Reply error) {
  is_transaction_aborted_ = transaction_.has_value();
  enqueue_reply(std::move(error));
}

/// Handles the commands that concern the connection or the node. Returns false for any other.
bool Session::receive_session_command() {
  const std::string_view name = arguments_[0];
  Reply reply;
  const bool has_operands = arguments_.size() > 1;
  if (is_keyword(name, "exec") && transaction_) {
    is_transaction_aborted_ |= has_operands;
    receive_exec();
    return true;
  }
  if (has_operands && (is_keyword(name, "multi") || is_keyword(name, "discard"))) {
    refuse_command(
        reply.add_error(fmt::format("ERR wrong number of arguments for '{}' command", name)));
    return true;
  }
  if (is_keyword(name, "multi")) {
    transaction_ ? reply.add_error("ERR MULTI calls can not be nested") : reply.add_status("OK");
    if (!transaction_) transaction_ = Request{.reply = Reply(protocol_), .command_count = 0};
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
    const bool is_hello = is_keyword(name, "hello");
    if (!is_info && !is_hello && !is_keyword(name, "readonly") && !is_keyword(name, "readwrite")) {
      return false;
    }
    if (transaction_) {
      is_transaction_aborted_ = true;
      reply.add_error(fmt::format("ERR {} is not allowed inside MULTI", name));
    } else if (is_info || is_hello) {
      // Both replies name the role.
      has_seen_primary_ |= is_primary(server_.role_);
      reply = is_info ? describe_replication() : negotiate_protocol();
    } else {
      allows_stale_read_ = is_keyword(name, "readonly");
      reply.add_status("OK");
    }
  }
  enqueue_reply(std::move(reply));
  return true;
}

/// SETNAME is accepted, but no command shows the name.
Reply Session::negotiate_protocol() {
  if (arguments_.size() > 1) {
    if (arguments_[1] != "2" && arguments_[1] != "3") {
      return Reply().add_error("NOPROTO the protocol version must be 2 or 3");
    }
    if (arguments_.size() > 2 &&
        (arguments_.size() != 4 || !is_keyword(arguments_[2], "setname"))) {
      return Reply().add_error(
          "ERR syntax error: expected HELLO [2|3 [SETNAME name]]; clients authenticate with TLS");
    }
    protocol_ = arguments_[1] == "2" ? Protocol::kResp2 : Protocol::kResp3;
  }
  Reply reply(protocol_);
  reply.add_map(7);
  reply.add_string("server").add_string("walkv");
  reply.add_string("version").add_string(WALWITNESS_VERSION);
  reply.add_string("proto").add_integer(static_cast<int64_t>(protocol_));
  reply.add_string("id").add_integer(static_cast<int64_t>(session_id_));
  reply.add_string("mode").add_string("standalone");
  reply.add_string("role").add_string(is_primary(server_.role_) ? "master" : "replica");
  reply.add_string("modules").add_array(0);
  return reply;
}

void Session::receive_exec() {
  Request request = *std::exchange(transaction_, std::nullopt);
  if (!std::exchange(is_transaction_aborted_, false)) return enqueue_request(std::move(request));
  enqueue_reply(Reply().add_error("EXECABORT Transaction discarded because of previous errors."));
}

void Session::enqueue_request(Request request) {
  request.allows_stale_read = allows_stale_read_;
  request.expects_primary = is_primary(server_.role_);
  request.arrival_time = server_.loop_.get_time();
  request.held_bytes = sizeof request + request.commands.size() + request.reply.get_text().size();
  request_bytes_ += request.held_bytes;
  requests_.push_back(std::move(request));
}

void Session::enqueue_reply(Reply reply) {
  enqueue_request({.reply = std::move(reply)});
}

Reply Session::describe_replication() const {
  const DatabaseNodeStatus status = server_.get_status();
  return Reply(protocol_).add_verbatim_text(fmt::format(
      "# Replication\r\nrole:{}\r\nloading:{:d}\r\nsealed:{:d}\r\nterm:{}\r\nflush_lsn:{}\r\n"
      "applied_lsn:{}\r\n",
      is_primary(status.role) ? "primary" : "replica", status.role == NodeRole::kLoading,
      status.role == NodeRole::kSealed, status.term, status.flush_lsn, status.applied_lsn));
}

}  // namespace walwitness::kv
