#include "tests/environment/connection.h"

#include <utility>

#include "base/check.h"
#include "walwitness/lifetime.h"

namespace walwitness::simulation {
namespace {

class SocketConnection final : public Connection {
 public:
  SocketConnection(Loop& loop, std::shared_ptr<Socket> socket, std::string peer_address)
      : loop_(&loop),
        fabric_(loop.get_world().get_fabric()),
        socket_(std::move(socket)),
        peer_address_(std::move(peer_address)) {
    socket_->on_ready = [this] { schedule_poll(); };
  }

  ~SocketConnection() override {
    send_queued_bytes();
    fabric_.close(*socket_);
  }

  void set_handlers(Handlers handlers) override {
    check_not_moving();
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
    schedule_poll();
  }

  void send(Bytes data) override { send_copy(data.view()); }

  void send_copy(std::string_view data) override {
    check_not_moving();
    if (is_closed_) return;
    output_ += data;
    schedule_send();
  }

  void flush() override {
    check_not_moving();
    send_queued_bytes();
  }

  size_t get_queued_bytes() const override { return output_.size() - output_offset_; }

  void set_reading_paused(bool is_paused) override {
    check_not_moving();
    is_paused_ = is_paused;
    if (!is_paused) schedule_poll();
  }

  void move_to(EventLoop& target, std::function<void()> on_moved) override {
    check_not_moving();
    lifetime_.reset();
    handlers_.reset();
    is_poll_scheduled_ = is_send_scheduled_ = false;
    is_moving_ = true;
    loop_ = &static_cast<Loop&>(target);
    // `on_moved` usually owns the connection, and runs even if it does not.
    target.post([this, token = lifetime_.get_token(), on_moved = std::move(on_moved)] {
      if (!token.expired()) {
        is_moving_ = false;
        schedule_poll();
      }
      on_moved();
    });
  }

  std::string get_peer_address() const override { return peer_address_; }
  std::optional<std::string> get_peer_name() const override { return std::nullopt; }

 private:
  void check_not_moving() const {
    CHECK(!is_moving_, "the connection to {} was used before on_moved", peer_address_);
  }

  void schedule_poll() {
    if (is_moving_ || std::exchange(is_poll_scheduled_, true)) return;
    loop_->post(lifetime_.guard([this] {
      is_poll_scheduled_ = false;
      poll_socket();
    }));
  }

  void schedule_send() {
    if (std::exchange(is_send_scheduled_, true)) return;
    loop_->post_send(lifetime_.guard([this] {
      is_send_scheduled_ = false;
      send_queued_bytes();
      const auto handlers = handlers_;
      if (std::exchange(has_unreported_send_, false) && handlers && handlers->on_sent) {
        handlers->on_sent();
      }
    }));
  }

  void send_queued_bytes() {
    const size_t size = std::min(get_queued_bytes(), fabric_.get_window(*socket_));
    if (size == 0) return;
    fabric_.send(*socket_, Bytes(output_.substr(output_offset_, size)));
    output_offset_ += size;
    if (output_offset_ >= output_.size() / 2) output_.erase(0, std::exchange(output_offset_, 0));
    has_unreported_send_ = true;
  }

  void poll_socket() {
    if (is_closed_) return;
    if (get_queued_bytes() > 0 || has_unreported_send_) schedule_send();
    const std::weak_ptr<void> token = lifetime_.get_token();
    while (handlers_ && !is_paused_ && !socket_->unread_data.empty()) {
      const auto handlers = handlers_;
      handlers->on_data(fabric_.receive(*socket_));
      if (token.expired()) return;
    }
    const bool is_reset = socket_->state == Socket::State::kReset;
    const bool is_at_end = socket_->state == Socket::State::kEndOfStream && !is_paused_;
    if (!handlers_ || !(is_reset || is_at_end)) return;
    is_closed_ = true;
    output_.clear();
    output_offset_ = 0;
    has_unreported_send_ = false;
    const auto handlers = handlers_;
    handlers->on_closed(
        {ErrorCode::kUnavailable, fmt::format("the connection to {} was {}", peer_address_,
                                              is_reset ? "refused or reset" : "closed")});
  }

  Loop* loop_;
  Fabric& fabric_;
  std::shared_ptr<Socket> socket_;
  std::string peer_address_;
  std::shared_ptr<Handlers> handlers_;
  std::string output_;
  size_t output_offset_ = 0;
  bool is_paused_ = false;
  bool is_closed_ = false;
  bool is_moving_ = false;
  bool is_poll_scheduled_ = false;
  bool is_send_scheduled_ = false;
  bool has_unreported_send_ = false;
  Lifetime lifetime_;
};

class SocketListener final : public Listener {
 public:
  SocketListener(Loop& loop, Network::AcceptHandler on_accept)
      : loop_(loop), on_accept_(std::move(on_accept)) {}

  ~SocketListener() override {
    if (loop_.get_process().is_alive()) loop_.get_world().get_fabric().stop_listening(address_);
  }

  Status bind_address(const std::string& address) {
    ASSIGN_OR_RETURN(address_, loop_.get_world().get_fabric().listen(
                                   loop_.get_process(), address,
                                   [this](const auto& socket) { queue_socket(socket); }));
    return {};
  }

  std::string get_address() const override { return address_; }

 private:
  void queue_socket(const std::shared_ptr<Socket>& socket) {
    auto connection = std::make_shared<std::unique_ptr<Connection>>(
        std::make_unique<SocketConnection>(loop_, socket, socket->peer.lock()->address));
    loop_.post(lifetime_.guard(
        [on_accept = on_accept_, connection] { on_accept(std::move(*connection)); }));
  }

  Loop& loop_;
  Network::AcceptHandler on_accept_;
  std::string address_;
  Lifetime lifetime_;
};

class LoopNetwork final : public Network {
 public:
  explicit LoopNetwork(Loop& loop) : loop_(loop) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address,
                                           AcceptHandler on_accept) override {
    auto listener = std::make_unique<SocketListener>(loop_, std::move(on_accept));
    RETURN_IF_ERROR(listener->bind_address(address));
    return listener;
  }

  std::unique_ptr<Connection> connect(const std::string& address) override {
    return std::make_unique<SocketConnection>(
        loop_, loop_.get_world().get_fabric().connect(loop_.get_process(), address), address);
  }

 private:
  Loop& loop_;
};

}  // namespace

std::unique_ptr<Network> create_network(Loop& loop) {
  return std::make_unique<LoopNetwork>(loop);
}

}  // namespace walwitness::simulation
