#include "client/witness_session.h"

#include <algorithm>

#include "base/logging.h"
#include "base/units.h"
#include "protocol/identity.h"

namespace walwitness {
namespace {

constexpr Duration kWarningInterval = std::chrono::seconds(10);

}  // namespace

WitnessSession::WitnessSession(EventLoop& loop, std::string description, std::string address,
                               std::vector<ErrorCode> final_codes, Handlers handlers)
    : loop_(loop),
      description_(std::move(description)),
      address_(std::move(address)),
      final_codes_(std::move(final_codes)),
      handlers_(std::move(handlers)),
      timer_(loop.create_timer([this] { channel_ ? handle_tick() : connect(); })),
      message_time_(loop.get_time()) {
  timer_->start({});
}

void WitnessSession::set_address(const std::string& address) {
  if (std::exchange(address_, address) != address) reconnect();
}

void WitnessSession::reconnect() {
  if (!timer_->is_started()) return;
  retry_delay_.reset();
  stop();
  timer_->start({});
}

void WitnessSession::set_reading_paused(bool is_paused) {
  if (!is_open_ || is_paused == is_paused_) return;
  is_paused_ = is_paused;
  deadline_ = loop_.get_time() + kSessionTimeout;
  channel_->set_reading_paused(is_paused);
}

void WitnessSession::stop() {
  channel_.reset();
  timer_->cancel();
  is_open_ = is_paused_ = false;
}

void WitnessSession::connect() {
  connect_time_ = tick_time_ = loop_.get_time();
  deadline_ = connect_time_ + kSessionTimeout;
  timer_->start(kKeepaliveInterval);
  channel_ = std::make_unique<Channel>(loop_, loop_.get_network().connect(address_));
  channel_->set_handlers(
      {.on_frame = [this](const Frame& frame) { receive_frame(frame); },
       .on_closed = [this](Error error) { close_connection(std::move(error)); }});
  handlers_.on_connecting(*channel_);
}

void WitnessSession::receive_frame(const Frame& frame) {
  Status status = is_open_ ? handlers_.on_frame(frame)
                           : authorize_server(channel_->get_connection().get_peer_name(), {});
  if (status && !is_open_) status = handlers_.on_open_response(frame);
  if (!status) return close_connection(status.error());
  is_open_ = true;
  message_time_ = loop_.get_time();
  deadline_ = message_time_ + kSessionTimeout;
}

void WitnessSession::handle_tick() {
  // Time for which this thread was busy says nothing about the witness.
  const TimePoint now = loop_.get_time();
  if (now - std::exchange(tick_time_, now) >= kSessionTimeout / 2)
    deadline_ = now + kSessionTimeout;
  if (!is_paused_ && now >= deadline_) {
    return close_connection({ErrorCode::kTimeout, fmt::format("no message within timeout={}",
                                                              format_duration(kSessionTimeout))});
  }
  timer_->start(kKeepaliveInterval);
  if (is_open_) handlers_.on_keepalive();
}

void WitnessSession::close_connection(Error error) {
  const TimePoint now = loop_.get_time();
  const bool was_open = is_open_;
  stop();
  if (std::ranges::count(final_codes_, error.code) > 0) {
    const auto on_refused = handlers_.on_refused;
    return on_refused(error);
  }
  // A session that fails right after each open keeps its backoff.
  if (was_open && now - connect_time_ > kMaxRetryDelay) retry_delay_.reset();
  // A witness can learn of a new term after its client does, so the first refusals are expected.
  if ((was_open || retry_delay_.is_at_maximum()) && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    log_warning("{}: reconnecting to the witness at {}: {}", description_, address_, error);
  }
  const Duration delay = retry_delay_.record_failure();
  timer_->start(delay - Duration(loop_.generate_random() % (delay.count() / 2)));
}

Status refuse_frame(const Frame& frame) {
  return make_error(ErrorCode::kProtocolError, "the witness sent unexpected message type={}",
                    static_cast<int>(frame.type));
}

}  // namespace walwitness
