#include "tools/bench/kv_connection.h"

#include "base/check.h"

namespace walwitness::bench {

KvConnection::KvConnection(EventLoop& loop, const std::string& address)
    : connection_(loop.get_network().connect(address)) {
  connection_->set_handlers({.on_data =
                                 [this](const Bytes& data) {
                                   const Status status = receive_data(data.view());
                                   if (!status) close(status.error());
                                 },
                             .on_closed = [this](const Error& error) { close(error); }});
}

void KvConnection::send(std::span<const checker::Command> commands, Callback<KvReply> on_reply) {
  output_.clear();
  for (const checker::Command& command : commands) encode_kv_command(command, output_);
  connection_->send_copy(output_);
  requests_.push_back({commands.size(), std::move(on_reply)});
}

void KvConnection::close(const Error& error) {
  connection_.reset();
  for (const Request& request : std::exchange(requests_, {})) request.on_reply(make_error(error));
}

Status KvConnection::receive_data(std::string_view data) {
  input_ += data;
  std::string_view input = input_;
  while (true) {
    ASSIGN_OR_RETURN(std::optional<KvReply> reply, parse_kv_reply(input));
    if (!reply) break;
    if (requests_.empty()) return make_error(ErrorCode::kProtocolError, "reply without a request");
    Request& request = requests_.front();
    if (reply->is_error && !request.error_reply) request.error_reply = reply;
    if (--request.remaining_reply_count > 0) continue;
    const Request completed = std::move(request);
    requests_.pop_front();
    completed.on_reply(completed.error_reply.value_or(std::move(*reply)));
  }
  input_.erase(0, input_.size() - input.size());
  return {};
}

}  // namespace walwitness::bench
