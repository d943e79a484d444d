#pragma once

#include <deque>
#include <span>

#include "tools/bench/kv_reply.h"
#include "walwitness/event_loop.h"

namespace walwitness::bench {

/// A pipelined Redis connection. It does not reconnect. Callbacks must not destroy it.
class KvConnection {
 public:
  KvConnection(EventLoop& loop, const std::string& address);

  /// Completes with the first error reply, or else the reply to the last command. Fails if the
  /// connection closes first. Requires is_open().
  void send(std::span<const checker::Command> commands, Callback<KvReply> on_reply);
  /// Fails the pending requests from inside this call.
  void close(const Error& error);

  bool is_open() const { return connection_ != nullptr; }
  size_t get_pending_count() const { return requests_.size(); }
  size_t get_queued_bytes() const { return connection_->get_queued_bytes(); }

 private:
  struct Request {
    size_t remaining_reply_count = 0;
    Callback<KvReply> on_reply;
    std::optional<KvReply> error_reply;
  };

  Status receive_data(std::string_view data);

  std::unique_ptr<Connection> connection_;
  std::deque<Request> requests_;
  std::string input_;
  std::string output_;
};

}  // namespace walwitness::bench
