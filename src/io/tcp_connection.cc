#include "io/tcp_connection.h"

#include <sys/epoll.h>

#include <climits>

#include "io/address_cache.h"
#include "io/posix_file.h"

namespace walwitness {
namespace {

/// Per loop iteration, which bounds how long a busy connection delays the others.
constexpr size_t kMaxReceiveBytes = 64 * kKiB;
constexpr size_t kMaxSendBytes = 512 * kKiB;

int take_socket_error(int socket) {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number;
}

/// A connect to an unused local port can be assigned that port as its source.
bool is_connected_to_itself(int socket) {
  SocketAddress peer;
  return ::getpeername(socket, peer.get(), &peer.size) == 0 &&
         format_address(peer) == get_local_address(socket);
}

}  // namespace

TcpConnection::TcpConnection(TcpNetwork& network, std::string peer_address,
                             FileDescriptor accepted_socket)
    : peer_address_(std::move(peer_address)),
      socket_(std::move(accepted_socket)),
      state_(socket_.is_open() ? State::kConnected : State::kResolving),
      is_writable_(socket_.is_open()) {
  attach_to_network(network);
}

TcpConnection::~TcpConnection() {
  if (network_ != nullptr) detach_from_network();
  // The last attempt ignores the remembered readiness, and ends when the socket is full.
  if (state_ == State::kConnecting) state_ = State::kConnected;
  is_writable_ = true;
  while (can_send()) TcpConnection::flush();
}

void TcpConnection::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
  schedule_transfers();
}

void TcpConnection::send(Bytes data) {
  if (failure_ || is_close_reported_) return;
  output_.append(std::move(data));
  schedule_transfers();
}

void TcpConnection::send_copy(std::string_view data) {
  if (failure_ || is_close_reported_) return;
  output_.append_copy(data);
  schedule_transfers();
}

void TcpConnection::flush() {
  if (!can_send()) return;
  send_output();
  schedule_transfers();
}

void TcpConnection::set_reading_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_transfers();
}

void TcpConnection::move_to(EventLoop& target, Task on_moved) {
  EventLoop& source = network_->get_loop();
  detach_from_network();
  handlers_.reset();
  Task finish_move = [this, &target, token = lifetime_.get_token(),
                      on_moved = std::move(on_moved)] {
    if (!token.expired()) attach_to_network(dynamic_cast<TcpNetwork&>(target.get_plain_network()));
    on_moved();
  };
  // The target must not touch the connection or its owner until the calling handler has returned.
  source.defer([&target, finish_move = std::move(finish_move)]() mutable {
    target.post(std::move(finish_move));
  });
}

void TcpConnection::attach_to_network(TcpNetwork& network) {
  network_ = &network;
  watch_id_ = network.get_scheduler().add_socket(*this);
  slabs_.set_loop(&network.get_loop());
  if (state_ == State::kResolving) return resolve_peer();
  if (socket_.is_open()) watch_socket();
  schedule_transfers();
}

void TcpConnection::detach_from_network() {
  SocketScheduler& scheduler = std::exchange(network_, nullptr)->get_scheduler();
  if (socket_.is_open()) scheduler.unwatch(socket_.get());
  scheduler.remove_socket(watch_id_);
  slabs_.set_loop(nullptr);
  lifetime_.reset();
}

void TcpConnection::watch_socket() {
  const Status status =
      network_->get_scheduler().watch(socket_.get(), EPOLLIN | EPOLLOUT | EPOLLRDHUP, watch_id_);
  if (!status) fail_connect(status.error().message);
}

void TcpConnection::resolve_peer() {
  using Addresses = Result<std::vector<SocketAddress>>;
  auto addresses = std::make_shared<Addresses>(resolve_address(peer_address_, false));
  if (*addresses) return connect_to_peer(std::move(*addresses));
  network_->get_resolvers().submit(
      [addresses, address = peer_address_, token = lifetime_.get_token()] {
        // Lookups of destroyed connections would delay later ones, each by the resolver's timeout.
        if (!token.expired()) *addresses = resolve_peer_address(address);
      },
      lifetime_.guard([this, addresses] { connect_to_peer(std::move(*addresses)); }));
}

void TcpConnection::connect_to_peer(Result<std::vector<SocketAddress>> addresses) {
  if (!addresses) return fail_connect(addresses.error().message);
  candidates_.assign(addresses->rbegin(), addresses->rend());
  state_ = State::kConnecting;
  connect_to_next_candidate(0);
}

void TcpConnection::connect_to_next_candidate(int error_number) {
  while (!candidates_.empty()) {
    const SocketAddress peer = candidates_.back();
    candidates_.pop_back();
    FileDescriptor socket = create_tcp_socket(peer.storage.ss_family);
    if (socket.is_open() &&
        (::connect(socket.get(), peer.get(), peer.size) == 0 || errno == EINPROGRESS)) {
      socket_ = std::move(socket);
      return watch_socket();
    }
    error_number = errno;
  }
  fail_connect(describe_errno(error_number));
}

void TcpConnection::finish_connect() {
  int error_number = take_socket_error(socket_.get());
  if (error_number == 0 && is_connected_to_itself(socket_.get())) error_number = ECONNREFUSED;
  // ECONNRESET and EPIPE follow an established connection, whose last bytes can still be read.
  if (error_number == 0 || error_number == ECONNRESET || error_number == EPIPE) {
    state_ = State::kConnected;
    candidates_ = {};
    return;
  }
  // A new WatchId keeps the late events of this socket away from the next one.
  TcpNetwork& network = *network_;
  detach_from_network();
  socket_ = FileDescriptor();
  attach_to_network(network);
  connect_to_next_candidate(error_number);
}

void TcpConnection::fail_connect(std::string message) {
  state_ = State::kFailedToConnect;
  failure_ = fmt::format("cannot connect to {}: {}", peer_address_, message);
  is_input_ended_ = true;
  output_ = {};
  schedule_transfers();
}

void TcpConnection::handle_readiness(uint32_t flags) {
  if (state_ == State::kConnecting) {
    const WatchId event_watch_id = watch_id_;
    finish_connect();
    if (watch_id_ != event_watch_id) return;
  }
  if (flags & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) is_peer_shut_down_ = true;
  if (flags & EPOLLIN || is_peer_shut_down_) is_readable_ = true;
  if (flags & (EPOLLOUT | EPOLLHUP | EPOLLERR)) is_writable_ = true;
  if (flags & EPOLLERR) {
    if (const int error_number = take_socket_error(socket_.get())) {
      record_socket_error(error_number);
    }
  }
  schedule_transfers();
}

bool TcpConnection::can_receive() const {
  return is_readable_ && handlers_ && !is_paused_ && !is_input_ended_ && input_.empty();
}

bool TcpConnection::can_send() const {
  return state_ == State::kConnected && is_writable_ && output_.get_size() > 0;
}

/// Received bytes precede the close, unless a paused connection failed: its reader may be waiting
/// for output that will never drain.
bool TcpConnection::can_report_close() const {
  if (!handlers_ || is_close_reported_) return false;
  return is_paused_ ? failure_.has_value() : is_input_ended_ && input_.empty();
}

void TcpConnection::schedule_transfers() {
  if (network_ == nullptr) return;
  SocketScheduler& scheduler = network_->get_scheduler();
  const bool can_deliver = !input_.empty() && handlers_ && !is_paused_;
  if (can_receive() || can_deliver || can_report_close()) {
    scheduler.schedule_socket(watch_id_, false);
  }
  if (can_send() || (has_unreported_send_ && handlers_)) scheduler.schedule_socket(watch_id_, true);
}

void TcpConnection::receive_input() {
  const std::span<char> memory = slabs_.reserve_present(kMaxReceiveBytes);
  const size_t size = memory.size();
  const ssize_t result = fold_errno(::recv(socket_.get(), memory.data(), size, MSG_DONTWAIT));
  if (result > 0) {
    input_ = slabs_.commit(result);
    network_->get_scheduler().record_receive(watch_id_, input_.size());
    // A short read emptied the socket, which saves the call that would return EAGAIN.
    is_readable_ = input_.size() == size || is_peer_shut_down_;
  } else if (result == -EAGAIN && !failure_) {
    is_readable_ = false;
  } else if (result != -EINTR) {
    is_input_ended_ = true;
    if (result < 0) record_socket_error(-result);
  }
}

void TcpConnection::send_output() {
  send_parts_.clear();
  size_t remaining_bytes = kMaxSendBytes;
  for (const Bytes& part : output_.get_parts()) {
    send_parts_.push_back(make_iovec(part.view().substr(0, remaining_bytes)));
    remaining_bytes -= send_parts_.back().iov_len;
    if (remaining_bytes == 0 || send_parts_.size() == IOV_MAX) break;
  }
  const msghdr message{.msg_iov = send_parts_.data(), .msg_iovlen = send_parts_.size()};
  const ssize_t result =
      fold_errno(::sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL));
  if (result >= 0) {
    output_.remove_prefix(result);
    has_unreported_send_ = true;
  } else if (result == -EAGAIN) {
    is_writable_ = false;
  } else if (result != -EINTR) {
    record_socket_error(-result);
  }
}

void TcpConnection::record_socket_error(int error_number) {
  if (failure_) return;
  failure_ =
      fmt::format("connection to {} failed: {}", peer_address_, describe_errno(error_number));
  output_ = {};
  is_readable_ = is_peer_shut_down_ = true;
  schedule_transfers();
}

void TcpConnection::run_transfer(bool is_send) {
  if (is_send && can_send()) send_output();
  if (!is_send && can_receive()) receive_input();
  // A handler may destroy or move the connection, so each branch calls it last.
  const std::shared_ptr<Handlers> handlers = handlers_;
  if (is_send) {
    const bool should_report = handlers && std::exchange(has_unreported_send_, false);
    schedule_transfers();
    if (should_report && handlers->on_sent && !is_close_reported_) handlers->on_sent();
  } else if (!input_.empty() && handlers && !is_paused_) {
    Bytes data = std::exchange(input_, {});
    schedule_transfers();
    handlers->on_data(std::move(data));
  } else if (can_report_close()) {
    is_close_reported_ = is_input_ended_ = true;
    input_ = {};
    if (!handlers->on_closed) return;
    handlers->on_closed(
        {ErrorCode::kUnavailable, failure_.value_or(peer_address_ + " closed the connection")});
  } else {
    schedule_transfers();
  }
}

}  // namespace walwitness
