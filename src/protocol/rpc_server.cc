#include "protocol/rpc_server.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"

namespace walwitness {

Status RpcServer::listen(const std::string& address) {
  ASSIGN_OR_RETURN(
      listener_, loop_.get_network().listen(address, [this](std::unique_ptr<Connection> accepted) {
        accept_connection(std::move(accepted));
      }));
  return {};
}

void RpcServer::accept_connection(std::unique_ptr<Connection> connection) {
  const uint64_t peer_id = ++last_peer_id_;
  Peer& peer = peers_[peer_id];
  peer.channel = std::make_unique<Channel>(loop_, std::move(connection));
  if (peers_.size() > kMaxConnectionCount) {
    const uint64_t closed_id = std::ranges::find_if(peers_, [](const auto& entry) {
                                 return !entry.second.has_sent_request;
                               })->first;
    close_peer(closed_id, {ErrorCode::kLimitExceeded,
                           fmt::format("the limit is {} connections", kMaxConnectionCount)});
    if (closed_id == peer_id) return;
  }
  peer.idle_timer = loop_.create_timer([this, peer_id] {
    peers_.at(peer_id).channel->send_error({ErrorCode::kTimeout, "no complete request arrived"});
    peers_.erase(peer_id);
  });
  peer.idle_timer->start(kFirstRequestTimeout);
  peer.channel->set_handlers(
      {.on_frame =
           [this, peer_id](const Frame& frame) {
             const Status status = dispatch_frame(peer_id, frame);
             if (!status) close_peer(peer_id, status.error());
           },
       .on_sent = [this, peer_id] { change_pending_count(peer_id, 0); },
       .on_closed =
           [this, peer_id](const Error& error) {
             if (error.code != ErrorCode::kUnavailable) {
               log_warning("connection from {} closed: {}",
                           peers_.at(peer_id).channel->get_connection().get_peer_address(), error);
             }
             peers_.erase(peer_id);
           }});
}

Status RpcServer::admit_peer(Peer& peer, const Identity& identity) {
  if (identity.role != Identity::Role::kDatabase) return {};
  std::shared_ptr<void>& token = stream_tokens_[identity.stream];
  if (!token) token = std::make_shared<char>();
  if (static_cast<size_t>(token.use_count()) > kMaxStreamConnectionCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the limit is {} connections for the nodes of stream {}",
                      kMaxStreamConnectionCount, identity.stream);
  }
  peer.stream_token = token;
  return {};
}

Status RpcServer::dispatch_frame(uint64_t peer_id, const Frame& frame) {
  Peer& peer = peers_.at(peer_id);
  peer.idle_timer->start(kIdleTimeout);
  const auto dispatcher = dispatchers_.find(frame.type);
  if (dispatcher == dispatchers_.end() || frame.request_id == 0 || !frame.payload.empty()) {
    return make_error(ErrorCode::kProtocolError,
                      "message type={} with request_id={} and payload_size={} is not a request "
                      "that this node answers",
                      static_cast<int>(frame.type), frame.request_id, frame.payload.size());
  }
  ASSIGN_OR_RETURN(const Identity identity,
                   parse_identity(peer.channel->get_connection().get_peer_name()));
  if (!std::exchange(peer.has_sent_request, true)) RETURN_IF_ERROR(admit_peer(peer, identity));
  return dispatcher->second(peer_id, identity, frame);
}

void RpcServer::change_pending_count(uint64_t peer_id, int change) {
  Peer& peer = peers_.at(peer_id);
  peer.pending_request_count += change;
  peer.channel->set_reading_paused(peer.pending_request_count >= kMaxPendingRequestCount ||
                                   peer.channel->get_connection().get_queued_bytes() >
                                       kMaxQueuedBytes);
}

void RpcServer::close_peer(uint64_t peer_id, const Error& error) {
  Channel& channel = *peers_.at(peer_id).channel;
  log_warning("closing connection from {}: {}", channel.get_connection().get_peer_address(), error);
  channel.send_error(error);
  peers_.erase(peer_id);
}

}  // namespace walwitness
