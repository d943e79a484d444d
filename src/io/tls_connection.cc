#include "base/units.h"
#include "io/tls_session.h"
#include "walwitness/lifetime.h"

namespace walwitness {
namespace {

/// Plaintext is encrypted only while the transport has less than this queued, which bounds the
/// work of one loop iteration.
constexpr size_t kMaxCiphertextBytes = 256 * kKiB;
/// The plaintext that the destructor encrypts for the last attempt to send.
constexpr size_t kMaxFinalBytes = 4 * kMiB;

class TlsConnection final : public Connection {
 public:
  TlsConnection(EventLoop& loop, std::unique_ptr<Connection> transport, const TlsContext& context,
                const TlsOptions& options)
      : transport_(std::move(transport)),
        session_(context, options, *transport_),
        handshake_timeout_(options.handshake_timeout),
        handshake_deadline_(loop.get_time() + options.handshake_timeout) {
    attach_to_loop(loop);
  }

  TlsConnection(EventLoop& loop, std::unique_ptr<Connection> transport, SslPointer established)
      : transport_(std::move(transport)), session_(std::move(established), *transport_) {
    attach_to_loop(loop);
  }

  ~TlsConnection() override {
    if (is_closed_ || !session_.is_established()) return;
    if (session_.encrypt(output_, kMaxFinalBytes) && output_.get_size() == 0) {
      session_.send_close_notify();
    }
  }

  void set_handlers(Handlers handlers) override {
    handlers_ = std::make_shared<Handlers>(std::move(handlers));
    schedule_processing();
    update_transport_pause();
  }

  void send(Bytes data) override {
    if (is_closed_) return;
    output_.append(std::move(data));
    schedule_processing();
  }

  void send_copy(std::string_view data) override {
    if (is_closed_) return;
    output_.append_copy(data);
    schedule_processing();
  }

  void flush() override {
    encrypt_output();
    transport_->flush();
  }

  size_t get_queued_bytes() const override {
    return output_.get_size() + transport_->get_queued_bytes();
  }

  void set_reading_paused(bool is_paused) override {
    is_paused_ = is_paused;
    update_transport_pause();
    if (!is_paused) schedule_processing();
  }

  void move_to(EventLoop& target, Task on_moved) override {
    lifetime_.reset();
    handlers_.reset();
    handshake_timer_.reset();
    session_.set_loop(nullptr);
    is_scheduled_ = false;
    transport_->move_to(
        target, [this, &target, token = lifetime_.get_token(), on_moved = std::move(on_moved)] {
          if (!token.expired()) attach_to_loop(target);
          on_moved();
        });
  }

  std::string get_peer_address() const override { return transport_->get_peer_address(); }
  std::optional<std::string> get_peer_name() const override { return session_.get_peer_name(); }

 private:
  void attach_to_loop(EventLoop& loop) {
    loop_ = &loop;
    session_.set_loop(&loop);
    transport_->set_handlers(
        {.on_data = [this](Bytes data) { receive_data(std::move(data)); },
         .on_sent = [this] { handle_sent(); },
         .on_closed = [this](Error error) { handle_close(std::move(error)); }});
    update_transport_pause();
    schedule_processing();
    if (session_.is_established()) return;
    handshake_timer_ = loop.create_timer([this] {
      handle_close({ErrorCode::kUnavailable,
                    fmt::format("TLS handshake with {} did not finish within {}",
                                get_peer_address(), format_duration(handshake_timeout_))});
    });
    handshake_timer_->start(handshake_deadline_ - loop.get_time());
  }

  /// A pause does not stop the handshake, on which sending depends.
  bool should_read() const {
    return handlers_ && !is_closed_ && (!is_paused_ || !session_.is_established());
  }
  void update_transport_pause() { transport_->set_reading_paused(!should_read()); }

  void schedule_processing() {
    if (std::exchange(is_scheduled_, true)) return;
    loop_->defer(lifetime_.guard([this] {
      is_scheduled_ = false;
      encrypt_output();
      process_input();
    }));
  }

  void receive_data(Bytes data) {
    session_.add_ciphertext(std::move(data));
    process_input();
  }

  void handle_sent() {
    if (is_closed_) return;
    encrypt_output();
    const std::shared_ptr<Handlers> handlers = handlers_;
    if (handlers && handlers->on_sent) handlers->on_sent();
  }

  void handle_close(Error error) {
    if (!pending_close_) pending_close_ = std::move(error);
    // The transport reports a close during a pause only if it failed.
    should_close_while_paused_ = is_paused_;
    process_input();
  }

  void encrypt_output() {
    const size_t queued_bytes = transport_->get_queued_bytes();
    if (output_.get_size() == 0 || queued_bytes >= kMaxCiphertextBytes) return;
    if (!session_.is_established() || pending_close_) return;
    if (Status status = session_.encrypt(output_, kMaxCiphertextBytes - queued_bytes); !status) {
      pending_close_ = status.error();
      schedule_processing();
    }
  }

  void process_input() {
    const std::weak_ptr<void> token = lifetime_.get_token();
    while (should_read()) {
      Result<Bytes> plaintext = session_.decrypt();
      if (!plaintext) return report_close(plaintext.error());
      if (handshake_timer_ && session_.is_established()) {
        handshake_timer_.reset();
        update_transport_pause();
        schedule_processing();
        continue;
      }
      if (plaintext->empty()) break;
      const std::shared_ptr<Handlers> handlers = handlers_;
      handlers->on_data(std::move(*plaintext));
      if (token.expired()) return;
    }
    if (!pending_close_ || !handlers_ || is_closed_) return;
    if (!is_paused_ || should_close_while_paused_) report_close(*pending_close_);
  }

  void report_close(Error error) {
    is_closed_ = true;
    output_ = {};
    handshake_timer_.reset();
    update_transport_pause();
    const std::shared_ptr<Handlers> handlers = handlers_;
    if (handlers->on_closed) handlers->on_closed(std::move(error));
  }

  EventLoop* loop_ = nullptr;
  std::unique_ptr<Connection> transport_;
  TlsSession session_;
  const Duration handshake_timeout_{};
  const TimePoint handshake_deadline_;
  std::unique_ptr<Timer> handshake_timer_;
  /// Shared, so that a running handler survives its replacement.
  std::shared_ptr<Handlers> handlers_;
  ByteQueue output_;
  /// Held back until the received bytes are delivered.
  std::optional<Error> pending_close_;
  bool should_close_while_paused_ = false;
  bool is_paused_ = false;
  bool is_scheduled_ = false;
  bool is_closed_ = false;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> start_tls(EventLoop& loop, std::unique_ptr<Connection> connection,
                                      const TlsContext& context, const TlsOptions& options) {
  return std::make_unique<TlsConnection>(loop, std::move(connection), context, options);
}

std::unique_ptr<Connection> adopt_tls_session(EventLoop& loop,
                                              std::unique_ptr<Connection> connection,
                                              SslPointer session) {
  return std::make_unique<TlsConnection>(loop, std::move(connection), std::move(session));
}

}  // namespace walwitness
