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
  peer.request_time = loop_.get_time();
  new_peer_ids_.insert(peer_id);
  peer.idle_timer = loop_.create_timer([this, peer_id] {
    peers_.at(peer_id).channel->send_error({ErrorCode::kTimeout, "no complete request arrived"});
    remove_peer(peer_id);
  });
  peer.idle_timer->start(kFirstRequestTimeout);
  peer.channel->set_handlers(
      {.on_frame =
           [this, peer_id](const Frame& frame) {
             const Status status = dispatch_frame(peer_id, frame);
             if (!status) close_peer(peer_id, status.error());
           },
       .on_sent = [this, peer_id] { update_flow_control(peer_id); },
       .on_closed =
           [this, peer_id](const Error& error) {
             if (error.code != ErrorCode::kUnavailable) {
               log_warning("connection from {} closed: {}",
                           peers_.at(peer_id).channel->get_connection().get_peer_address(), error);
             }
             remove_peer(peer_id);
           },
       .on_first_data = [this, peer_id] { limit_tenant_connections(peer_id); },
       .on_parsed =
           [this, peer_id](size_t incomplete_bytes) {
             incomplete_memory_.set_usage(peer_id, incomplete_bytes);
             limit_memory();
           }});
  limit_connections();
}

/// Idle connections must not lock out primaries and controllers, which are new or busy.
void RpcServer::limit_connections() {
  const size_t limit = get_connection_limit(loop_, max_connection_count_, 4);
  const size_t new_limit = std::min(kMaxNewConnectionCount, limit - limit / 2);
  while (peers_.size() > limit || new_peer_ids_.size() > kMaxNewConnectionCount) {
    const uint64_t closed_id =
        new_peer_ids_.size() > new_limit
            ? *new_peer_ids_.begin()
            : std::ranges::min_element(peers_, {}, [](const auto& entry) {
                return std::pair(entry.second.pending_request_count > 0, entry.second.request_time);
              })->first;
    close_peer(closed_id, {ErrorCode::kLimitExceeded,
                           fmt::format("the limit is {} connections, and {} without a request",
                                       limit, kMaxNewConnectionCount)});
  }
}

void RpcServer::limit_memory() {
  for (const ClientMemory* memory : {&incomplete_memory_, &queued_memory_}) {
    while (const std::optional<uint64_t> peer_id = memory->find_excess_client()) {
      close_peer(*peer_id, memory->make_limit_error());
    }
  }
}

void RpcServer::limit_tenant_connections(uint64_t peer_id) {
  Peer& peer = peers_.at(peer_id);
  const std::optional<std::string> name = peer.channel->get_connection().get_peer_name();
  if (authorize_server(name, {})) return;
  std::vector<uint64_t> other_ids;
  for (const auto& [other_id, other] : peers_) {
    if (other.tenant_name == name) other_ids.push_back(other_id);
  }
  peer.tenant_name = name;
  if (other_ids.size() < kMaxTenantConnectionCount) return;
  close_peer(other_ids.front(),
             {ErrorCode::kLimitExceeded, fmt::format("the limit is {} connections per certificate",
                                                     kMaxTenantConnectionCount)});
}

Status RpcServer::dispatch_frame(uint64_t peer_id, const Frame& frame) {
  Peer& peer = peers_.at(peer_id);
  peer.idle_timer->start(kIdleTimeout);
  peer.request_time = loop_.get_time();
  new_peer_ids_.erase(peer_id);
  if (frame.request_id == 0 || !frame.payload.empty()) {
    return make_error(ErrorCode::kProtocolError,
                      "message type={} with request_id={} and payload_size={} is not a request",
                      static_cast<int>(frame.type), frame.request_id, frame.payload.size());
  }
  ASSIGN_OR_RETURN(const Identity identity,
                   parse_identity(peer.channel->get_connection().get_peer_name()));
  if (const auto dispatcher = dispatchers_.find(frame.type); dispatcher != dispatchers_.end()) {
    return dispatcher->second(peer_id, identity, frame);
  }
  // The connection stays open: a controller shares it among all streams that name this address.
  peer.channel->send_error({ErrorCode::kProtocolError,
                            fmt::format("message type={} is not a request that this node answers",
                                        static_cast<int>(frame.type))},
                           frame.request_id);
  update_flow_control(peer_id);
  return {};
}

void RpcServer::update_flow_control(uint64_t peer_id) {
  const Peer& peer = peers_.at(peer_id);
  const size_t held_bytes = peer.reserved_bytes + peer.channel->get_connection().get_queued_bytes();
  queued_memory_.set_usage(peer_id, held_bytes);
  const bool is_memory_low = queued_memory_.get_total_bytes() > kMaxTotalQueuedBytes / 2;
  peer.channel->set_reading_paused(peer.pending_request_count >= kMaxPendingRequestCount ||
                                   held_bytes >
                                       (is_memory_low ? kReducedQueuedBytes : kMaxQueuedBytes));
  // The caller still uses the peer.
  if (queued_memory_.get_total_bytes() > kMaxTotalQueuedBytes) {
    loop_.defer(lifetime_.guard([this] { limit_memory(); }));
  }
}

std::unique_ptr<Channel> RpcServer::remove_peer(uint64_t peer_id) {
  new_peer_ids_.erase(peer_id);
  incomplete_memory_.set_usage(peer_id, 0);
  queued_memory_.set_usage(peer_id, 0);
  return std::move(peers_.extract(peer_id).mapped().channel);
}

void RpcServer::close_peer(uint64_t peer_id, const Error& error) {
  Channel& channel = *peers_.at(peer_id).channel;
  log_warning("closing connection from {}: {}", channel.get_connection().get_peer_address(), error);
  channel.send_error(error);
  remove_peer(peer_id);
}

}  // namespace walwitness
