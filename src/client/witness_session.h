#pragma once

#include <memory>
#include <string>

#include "base/exponential_delay.h"
#include "protocol/channel.h"

namespace walwitness {

/// The client side of a writer or reader session: connects, times out and reconnects with backoff.
/// Only on_refused may destroy the session.
class WitnessSession {
 public:
  static constexpr uint32_t kOpenRequestId = 1;

  struct Handlers {
    /// A connection was started. Sends the open request with kOpenRequestId.
    std::function<void(Channel& channel)> on_connecting;
    /// Both return an error to close the connection.
    std::function<Status(const Frame& response)> on_open_response;
    std::function<Status(const Frame& frame)> on_frame;
    /// Invoked every kKeepaliveInterval while the session is open.
    std::function<void()> on_keepalive;
    /// The connection closed with one of `final_codes`, and the session has stopped.
    std::function<void(const Error& error)> on_refused;
  };

  /// `description` starts each log message.
  WitnessSession(EventLoop& loop, std::string description, std::string address,
                 std::vector<ErrorCode> final_codes, Handlers handlers);

  /// Returns nullptr unless the witness has accepted the open request.
  Channel* get_open_channel() const { return is_open_ ? channel_.get() : nullptr; }
  /// Returns the time since the last message of an open session, or since creation. A refusal of
  /// the open request does not count as a message.
  Duration get_silence() const { return loop_.get_time() - message_time_; }

  /// Reconnects if `address` differs from the current one.
  void set_address(const std::string& address);
  /// Starts a new connection at once, unless the session has stopped.
  void reconnect();
  /// The session does not time out while reading is paused. A new connection is not paused.
  void set_reading_paused(bool is_paused);
  /// Closes the connection for good.
  void stop();

 private:
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(4);
  static constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(100);

  void connect();
  void receive_frame(const Frame& frame);
  void handle_tick();
  void close_connection(Error error);

  EventLoop& loop_;
  std::string description_;
  std::string address_;
  std::vector<ErrorCode> final_codes_;
  Handlers handlers_;
  std::unique_ptr<Channel> channel_;
  /// Reconnects while there is no channel, and sends keepalives while there is one.
  std::unique_ptr<Timer> timer_;
  TimePoint message_time_;
  TimePoint connect_time_;
  TimePoint tick_time_;
  TimePoint deadline_;
  TimePoint next_warning_time_;
  ExponentialDelay retry_delay_{kMinRetryDelay, kMaxRetryDelay};
  bool is_open_ = false;
  bool is_paused_ = false;
};

/// Returns the error for a frame that the session does not expect.
Status refuse_frame(const Frame& frame);

}  // namespace walwitness
