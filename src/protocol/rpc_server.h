#pragma once

#include <map>
#include <set>

#include "protocol/channel.h"
#include "protocol/client_limits.h"
#include "protocol/identity.h"

namespace walwitness {

/// Accepts connections and dispatches requests. Handlers authorize each request themselves.
class RpcServer {
 public:
  /// Beyond either, or beyond a quarter of the spare descriptors, the connection that has been idle
  /// the longest is closed, and first one that has sent no request.
  static constexpr size_t kMaxConnectionCount = 16384;
  static constexpr size_t kMaxNewConnectionCount = 1024;
  /// Applies to each certificate of a database node or monitor. Beyond it, its oldest connection is
  /// closed.
  static constexpr size_t kMaxTenantConnectionCount = 16;
  /// A connection is not read while it has this many unanswered requests, or this many bytes in
  /// unanswered requests, their expected responses and its send queue.
  static constexpr size_t kMaxPendingRequestCount = 256;
  static constexpr size_t kMaxQueuedBytes = 16 * kMiB;
  /// For all connections together. Beyond either, the connection that holds the most is closed.
  static constexpr size_t kMaxIncompleteBytes = 32 * kMiB;
  static constexpr size_t kMaxTotalQueuedBytes = 256 * kMiB;
  /// Replaces kMaxQueuedBytes while half of kMaxTotalQueuedBytes is in use.
  static constexpr size_t kReducedQueuedBytes = 512 * kKiB;
  /// The messages of a session have small bodies.
  static constexpr size_t kMaxSessionBodyBytes = 16 * kKiB;
  /// A connection is closed if no complete request arrives for this long.
  static constexpr Duration kFirstRequestTimeout = std::chrono::seconds(10);
  static constexpr Duration kIdleTimeout = std::chrono::seconds(60);

  explicit RpcServer(EventLoop& loop, size_t max_connection_count = kMaxConnectionCount)
      : loop_(loop), max_connection_count_(max_connection_count) {}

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

  /// Returns a token that expires when the connection closes whose request is being handled. Valid
  /// only until the handler returns; the token may be tested on any thread.
  std::weak_ptr<void> get_caller_token() const { return caller_token_; }

  template <typename Request>
  void add_request_handler(RequestHandler<Request> handler) {
    add_dispatcher<Request>([this, handler](uint64_t peer_id, const Identity& identity,
                                            const Frame& frame, Request request) {
      using Response = typename Request::Response;
      const size_t reserved_bytes = frame.body.size() + estimate_response_bytes(request);
      Peer& peer = peers_.at(peer_id);
      // A request continues after its connection has closed.
      if (estimate_response_bytes(request) > 0 && reserved_bytes_ > kMaxTotalQueuedBytes) {
        peer.channel->send_error({ErrorCode::kUnavailable, "too many reads are pending"},
                                 frame.request_id);
        return update_flow_control(peer_id);
      }
      reserved_bytes_ += reserved_bytes;
      ++peer.pending_request_count;
      peer.reserved_bytes += reserved_bytes;
      caller_token_ = peer.lifetime.get_token();
      update_flow_control(peer_id);
      handler(identity, std::move(request),
              lifetime_.guard([this, peer_id, reserved_bytes,
                               request_id = frame.request_id](const Result<Response>& response) {
                reserved_bytes_ -= reserved_bytes;
                if (!peers_.contains(peer_id)) return;
                Peer& caller = peers_.at(peer_id);
                caller.channel->send_response(request_id, response);
                --caller.pending_request_count;
                caller.reserved_bytes -= reserved_bytes;
                update_flow_control(peer_id);
              }));
    });
  }

  template <typename Request>
  void add_session_handler(SessionHandler<Request> handler) {
    add_dispatcher<Request>([this, handler](uint64_t peer_id, const Identity& identity,
                                            const Frame& frame, Request request) {
      auto channel = remove_peer(peer_id);
      channel->limit_body_size(kMaxSessionBodyBytes);
      handler(identity, std::move(request), frame.request_id, std::move(channel));
    });
  }

 private:
  struct Peer {
    std::unique_ptr<Channel> channel;
    std::unique_ptr<Timer> idle_timer;
    size_t pending_request_count = 0;
    size_t reserved_bytes = 0;
    TimePoint request_time;
    /// The common name, if kMaxTenantConnectionCount applies to it.
    std::optional<std::string> tenant_name;
    Lifetime lifetime;
  };
  using Dispatcher = std::function<Status(uint64_t peer_id, const Identity&, const Frame&)>;

  template <typename Request, typename Handler>
  void add_dispatcher(Handler handler) {
    dispatchers_[Request::kType] = [handler](uint64_t peer_id, const Identity& identity,
                                             const Frame& frame) -> Status {
      Result<Request> request = decode_struct<Request>(frame.body);
      if (!request) return make_error(request.error());
      handler(peer_id, identity, frame, std::move(*request));
      return {};
    };
  }
  static size_t estimate_response_bytes(const auto&) { return 0; }
  static size_t estimate_response_bytes(const ReadLog& request) {
    return std::min(request.end_lsn - request.begin_lsn, ReadLog::kMaxBytes);
  }
  void accept_connection(std::unique_ptr<Connection> connection);
  void limit_tenant_connections(uint64_t peer_id);
  Status dispatch_frame(uint64_t peer_id, const Frame& frame);
  void limit_connections();
  void update_flow_control(uint64_t peer_id);
  void limit_memory();
  std::unique_ptr<Channel> remove_peer(uint64_t peer_id);
  void close_peer(uint64_t peer_id, const Error& error);

  EventLoop& loop_;
  const size_t max_connection_count_;
  std::unique_ptr<Listener> listener_;
  std::map<MessageType, Dispatcher> dispatchers_;
  std::map<uint64_t, Peer> peers_;
  /// The peers that have sent no request.
  std::set<uint64_t> new_peer_ids_;
  ClientMemory incomplete_memory_{kMaxIncompleteBytes};
  ClientMemory queued_memory_{kMaxTotalQueuedBytes};
  size_t reserved_bytes_ = 0;
  uint64_t last_peer_id_ = 0;
  std::weak_ptr<void> caller_token_;
  Lifetime lifetime_;
};

}  // namespace walwitness
