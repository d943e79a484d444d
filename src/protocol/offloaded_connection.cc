#include "protocol/offloaded_connection.h"

#include <deque>
#include <vector>

#include "base/check.h"
#include "walwitness/lifetime.h"

namespace walwitness {
namespace {

/// Reading pauses after this much input, until the user has received all of it.
constexpr size_t kInputWindowBytes = 64 * kKiB;

/// Used only on the I/O loop.
struct Transport {
  std::unique_ptr<Connection> connection;
  bool has_arrived = false;
  /// Tasks that reached the loop before the connection did.
  std::vector<Task> early_tasks;
  uint64_t accepted_bytes = 0;
  size_t window_used_bytes = 0;
};

class OffloadedConnection final : public Connection {
 public:
  OffloadedConnection(EventLoop& loop, EventLoop& io_loop, std::unique_ptr<Connection> connection)
      : loop_(loop),
        io_loop_(io_loop),
        peer_address_(connection->get_peer_address()),
        peer_name_(connection->get_peer_name()),
        transport_(std::make_shared<Transport>(Transport{std::move(connection)})) {
    transport_->connection->move_to(
        io_loop, [transport = transport_, handlers = create_transport_handlers()] {
          transport->has_arrived = true;
          transport->connection->set_handlers(handlers);
          for (const Task& task : std::exchange(transport->early_tasks, {})) task();
        });
  }

  ~OffloadedConnection() override {
    submit_output();
    post_to_transport(std::move(transport_),
                      [](Transport& transport) { transport.connection.reset(); });
  }

  void set_handlers(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
    schedule_delivery();
  }

  void send(Bytes data) override {
    if (is_closed_ || data.empty()) return;
    if (output_.empty()) loop_.defer(lifetime_.guard([this] { submit_output(); }));
    queued_total_bytes_ += data.size();
    output_.push_back(std::move(data));
  }
  void send_copy(std::string_view data) override { send(Bytes(std::string(data))); }
  void flush() override { submit_output(); }
  size_t get_queued_bytes() const override { return queued_total_bytes_ - sent_total_bytes_; }

  void set_reading_paused(bool is_paused) override {
    is_paused_ = is_paused;
    schedule_delivery();
  }

  void move_to(EventLoop&, Task) override {
    CHECK(false, "the offloaded connection to {} cannot move", peer_address_);
  }

  std::string get_peer_address() const override { return peer_address_; }
  std::optional<std::string> get_peer_name() const override { return peer_name_; }

 private:
  /// The handlers run on the I/O loop, and can outlive this object.
  Handlers create_transport_handlers() {
    Transport* transport = transport_.get();
    const auto notify = [&loop = loop_, token = lifetime_.get_token()](Task task) {
      loop.post([token, task = std::move(task)] {
        if (!token.expired()) task();
      });
    };
    const auto on_data = [this, transport, notify](Bytes data) {
      transport->window_used_bytes += data.size();
      if (transport->window_used_bytes >= kInputWindowBytes) {
        transport->connection->set_reading_paused(true);
      }
      notify([this, data = std::move(data)] {
        input_.push_back(data);
        deliver_input();
      });
    };
    const auto on_sent = [this, transport, notify] {
      // The queue can be larger than its plaintext.
      const uint64_t queued_bytes =
          std::min<uint64_t>(transport->accepted_bytes, transport->connection->get_queued_bytes());
      notify([this, sent_bytes = transport->accepted_bytes - queued_bytes] {
        sent_total_bytes_ = sent_bytes;
        const std::shared_ptr<Handlers> handlers = handlers_;
        if (handlers && handlers->on_sent && !is_closed_) handlers->on_sent();
      });
    };
    const auto on_closed = [this, notify](Error error) {
      notify([this, error = std::move(error)] {
        pending_close_ = error;
        deliver_input();
      });
    };
    return {.on_data = on_data, .on_sent = on_sent, .on_closed = on_closed};
  }

  /// Takes `transport` by value, so that the destructor can release its reference first.
  void post_to_transport(std::shared_ptr<Transport> transport,
                         std::function<void(Transport&)> action) {
    io_loop_.post([transport = std::move(transport), action = std::move(action)] {
      if (transport->has_arrived) return action(*transport);
      transport->early_tasks.emplace_back([&target = *transport, action] { action(target); });
    });
  }

  void submit_output() {
    if (output_.empty()) return;
    post_to_transport(transport_, [parts = std::exchange(output_, {})](Transport& transport) {
      for (const Bytes& part : parts) {
        transport.accepted_bytes += part.size();
        transport.connection->send(part);
      }
    });
  }

  void schedule_delivery() {
    loop_.defer(lifetime_.guard([this] { deliver_input(); }));
  }

  void deliver_input() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    while (handlers_ && !is_paused_ && !input_.empty()) {
      Bytes data = std::move(input_.front());
      input_.pop_front();
      window_delivered_bytes_ += data.size();
      if (window_delivered_bytes_ >= kInputWindowBytes) reopen_input_window();
      std::shared_ptr(handlers_)->on_data(std::move(data));
      if (token.expired()) return;
    }
    // A paused user may be waiting for output that will never drain, so the close does not wait.
    if (!handlers_ || !pending_close_ || std::exchange(is_closed_, true)) return;
    input_.clear();
    const std::shared_ptr<Handlers> handlers = handlers_;
    if (handlers->on_closed) handlers->on_closed(*pending_close_);
  }

  void reopen_input_window() {
    window_delivered_bytes_ = 0;
    post_to_transport(transport_, [](Transport& transport) {
      transport.window_used_bytes = 0;
      transport.connection->set_reading_paused(false);
    });
  }

  EventLoop& loop_;
  EventLoop& io_loop_;
  const std::string peer_address_;
  const std::optional<std::string> peer_name_;
  std::shared_ptr<Transport> transport_;
  /// Shared, so that a running handler survives its replacement.
  std::shared_ptr<Handlers> handlers_;
  std::vector<Bytes> output_;
  uint64_t queued_total_bytes_ = 0;
  uint64_t sent_total_bytes_ = 0;
  std::deque<Bytes> input_;
  size_t window_delivered_bytes_ = 0;
  std::optional<Error> pending_close_;
  bool is_paused_ = false;
  bool is_closed_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> offload_connection(EventLoop& loop, EventLoop& io_loop,
                                               std::unique_ptr<Connection> connection) {
  return std::make_unique<OffloadedConnection>(loop, io_loop, std::move(connection));
}

}  // namespace walwitness
