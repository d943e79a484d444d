#pragma once

#include <map>

#include "protocol/channel.h"
#include "protocol/identity.h"

namespace walwitness {

/// Accepts connections and dispatches requests. Handlers authorize each request themselves.
class RpcServer {
 public:
  /// At the limit, a new connection replaces the oldest one that has sent no request.
  static constexpr size_t kMaxConnectionCount = 16384;
  /// Of the database nodes of one stream, so that a tenant cannot use up the limit above.
  static constexpr size_t kMaxStreamConnectionCount = 256;
  /// A connection is not read while it has this many unanswered requests or queued bytes.
  static constexpr size_t kMaxPendingRequestCount = 256;
  static constexpr size_t kMaxQueuedBytes = 16 * kMiB;
  /// A connection is closed if no complete request arrives for this long.
  static constexpr Duration kFirstRequestTimeout = std::chrono::seconds(10);
  static constexpr Duration kIdleTimeout = std::chrono::seconds(60);

  explicit RpcServer(EventLoop& loop) : loop_(loop) {}

  Status listen(const std::string& address);
  std::string get_address() const { return listener_->get_address(); }

  /// `reply` is called once, at any time, on the server's loop; it may outlive the server.
  template <typename Request>
  using RequestHandler = std::function<void(const Identity& identity, Request request,
                                            Callback<typename Request::Response> reply)>;
  /// Takes over the channel, and must set its handlers, move it or destroy it before returning.
  template <typename Request>
  using SessionHandler = std::function<void(const Identity& identity, Request request,
                                            uint32_t request_id, std::unique_ptr<Channel> channel)>;

  template <typename Request>
  void add_request_handler(RequestHandler<Request> handler) {
    add_dispatcher<Request>([this, handler](uint64_t peer_id, const Identity& identity,
                                            uint32_t request_id, Request request) {
      using Response = typename Request::Response;
      change_pending_count(peer_id, 1);
      handler(identity, std::move(request),
              lifetime_.guard([this, peer_id, request_id](const Result<Response>& response) {
                if (!peers_.contains(peer_id)) return;
                peers_.at(peer_id).channel->send_response(request_id, response);
                change_pending_count(peer_id, -1);
              }));
    });
  }

  template <typename Request>
  void add_session_handler(SessionHandler<Request> handler) {
    add_dispatcher<Request>([this, handler](uint64_t peer_id, const Identity& identity,
                                            uint32_t request_id, Request request) {
      auto channel = std::move(peers_.extract(peer_id).mapped().channel);
      handler(identity, std::move(request), request_id, std::move(channel));
    });
  }

 private:
  struct Peer {
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> idle_timer;
    size_t pending_request_count = 0;
    bool has_sent_request = false;
    /// A copy of the entry in stream_tokens_.
    std::shared_ptr<void> stream_token;
  };
  using Dispatcher = std::function<Status(uint64_t peer_id, const Identity&, const Frame&)>;

  template <typename Request, typename Handler>
  void add_dispatcher(Handler handler) {
    dispatchers_[Request::kType] = [handler](uint64_t peer_id, const Identity& identity,
                                             const Frame& frame) -> Status {
      Result<Request> request = decode_struct<Request>(frame.body);
      if (!request) return make_error(request.error());
      handler(peer_id, identity, frame.request_id, std::move(*request));
      return {};
    };
  }
  void accept_connection(std::unique_ptr<Connection> connection);
  Status admit_peer(Peer& peer, const Identity& identity);
  Status dispatch_frame(uint64_t peer_id, const Frame& frame);
  void change_pending_count(uint64_t peer_id, int change);
  void close_peer(uint64_t peer_id, const Error& error);

  EventLoop& loop_;
  std::unique_ptr<Listener> listener_;
  std::map<MessageType, Dispatcher> dispatchers_;
  std::map<uint64_t, Peer> peers_;
  /// The use count of a token, less one, is the number of the stream's connections.
  std::map<std::string, std::shared_ptr<void>> stream_tokens_;
  uint64_t last_peer_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
