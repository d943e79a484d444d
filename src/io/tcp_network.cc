#include "io/tcp_network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include "base/check.h"
#include "base/logging.h"
#include "io/tcp_connection.h"

namespace walwitness {
namespace {

constexpr int kMaxAcceptsPerIteration = 32;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr int kKeepaliveIntervalSeconds = 15;

class TcpListener final : public Listener, ScheduledSocket {
 public:
  TcpListener(TcpNetwork& network, FileDescriptor socket, Network::AcceptHandler on_accept)
      : network_(network),
        socket_(std::move(socket)),
        on_accept_(std::make_shared<Network::AcceptHandler>(std::move(on_accept))),
        watch_id_(network.get_scheduler().add_socket(*this)),
        retry_timer_(network.get_loop().create_timer([this] { accept_connections(); })) {}

  ~TcpListener() override {
    network_.get_scheduler().unwatch(socket_.get());
    network_.get_scheduler().remove_socket(watch_id_);
    // Frees the port even while a forked child still refers to the socket.
    ::shutdown(socket_.get(), SHUT_RDWR);
  }

  Status start_watching() {
    return network_.get_scheduler().watch(socket_.get(), EPOLLIN, watch_id_);
  }

  std::string get_address() const override { return get_local_address(socket_.get()); }

 private:
  void handle_readiness(uint32_t) override { accept_connections(); }

  void accept_connections() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    const std::shared_ptr<Network::AcceptHandler> on_accept = on_accept_;
    for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
      SocketAddress peer;
      FileDescriptor socket(
          ::accept4(socket_.get(), peer.get(), &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) return handle_accept_error(errno);
      is_failing_ = false;
      (*on_accept)(
          std::make_unique<TcpConnection>(network_, format_address(peer), std::move(socket)));
      if (token.expired()) return;
    }
    retry_timer_->start({});
  }

  /// Without free descriptors, connections wait in the backlog and no further event reports them.
  void handle_accept_error(int error_number) {
    if (error_number == EAGAIN) return;
    if (error_number == ECONNABORTED) return retry_timer_->start({});
    if (!std::exchange(is_failing_, true)) {
      log_warning("cannot accept connections on {}: {}; retrying", get_address(),
                  describe_errno(error_number));
    }
    retry_timer_->start(kAcceptRetryDelay);
  }

  TcpNetwork& network_;
  FileDescriptor socket_;
  std::shared_ptr<Network::AcceptHandler> on_accept_;
  WatchId watch_id_;
  std::unique_ptr<Timer> retry_timer_;
  bool is_failing_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> adopt_socket(EventLoop& loop, FileDescriptor socket,
                                         std::string peer_address) {
  return std::make_unique<TcpConnection>(dynamic_cast<TcpNetwork&>(loop.get_plain_network()),
                                         std::move(peer_address), std::move(socket));
}

FileDescriptor create_tcp_socket(int address_family) {
  FileDescriptor socket(::socket(address_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return socket;
  const auto set_option = [&](int level, int name, int value) {
    ::setsockopt(socket.get(), level, name, &value, sizeof value);
  };
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Releases idle connections to machines that no longer exist.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  return socket;
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const std::string& address,
                                                     AcceptHandler on_accept) {
  ASSIGN_OR_RETURN(const std::vector<SocketAddress> candidates, resolve_address(address, true));
  const SocketAddress& local = candidates.front();
  FileDescriptor socket = create_tcp_socket(local.storage.ss_family);
  if (!socket.is_open() || ::bind(socket.get(), local.get(), local.size) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    const int error_number = errno;
    return make_error(
        error_number == EADDRINUSE ? ErrorCode::kAlreadyExists : ErrorCode::kUnavailable,
        "cannot listen on {}: {}", address, describe_errno(error_number));
  }
  auto listener = std::make_unique<TcpListener>(*this, std::move(socket), std::move(on_accept));
  RETURN_IF_ERROR(listener->start_watching());
  return listener;
}

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address) {
  return std::make_unique<TcpConnection>(*this, address, FileDescriptor());
}

}  // namespace walwitness
