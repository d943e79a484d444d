#pragma once

#include <memory>
#include <span>

#include "protocol/frame.h"
#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// A peer's error message is truncated to this size, since it is stored, logged and passed on.
inline constexpr size_t kMaxPeerMessageBytes = 4 * kKiB;

/// `subject` names a message that exceeds kMaxFrameBodyBytes.
Error make_body_size_error(std::string_view subject);

/// Sends and receives frames on a connection. A handler may destroy or move the channel, replace
/// the handlers or pause reading. A malformed frame is answered with an Error and closes the
/// channel.
class Channel {
 public:
  struct Handlers {
    std::function<void(const Frame& frame)> on_frame;
    /// Optional. See Connection::Handlers.
    std::function<void()> on_sent;
    /// Invoked at most once. An Error frame without a request_id is reported here.
    std::function<void(Error error)> on_closed;
    /// Optional. Precedes the first frame, once the peer's name is known. Must not destroy or move
    /// the channel.
    Task on_first_data;
    /// Optional. All received bytes are parsed, and an incomplete frame holds this much memory.
    std::function<void(size_t incomplete_bytes)> on_parsed;
  };

  Channel(EventLoop& loop, std::unique_ptr<Connection> connection);

  void set_handlers(Handlers handlers);

  /// Sends a request, or with request_id 0 a session message. Returns false, and sends nothing, if
  /// its body exceeds kMaxFrameBodyBytes.
  template <typename Message>
  bool send(const Message& message, uint32_t request_id = 0) {
    return send_prefix(Message::kType, request_id, message, 0);
  }

  /// Sends a message whose payload is the concatenation of `parts`, without copying them.
  template <typename Message>
  void send_with_payload(const Message& message, std::span<const Bytes> parts) {
    size_t payload_size = 0;
    for (const Bytes& part : parts) payload_size += part.size();
    send_prefix(Message::kType, 0, message, payload_size);
    for (const Bytes& part : parts) connection_->send(part);
  }

  template <typename Response>
  void send_response(uint32_t request_id, const Result<Response>& response) {
    if (!response) return send_error(response.error(), request_id);
    if (send_prefix(MessageType::kResponse, request_id, *response, 0)) return;
    send_error(make_body_size_error("response"), request_id);
  }

  /// With request_id 0, tells the peer why the channel is about to be destroyed.
  void send_error(const Error& error, uint32_t request_id = 0) {
    send_prefix(MessageType::kError, request_id, error, 0);
  }

  void limit_body_size(size_t max_bytes) { parser_.limit_body_size(max_bytes); }
  void set_reading_paused(bool is_paused);
  /// See Connection::move_to. Frames that are not yet delivered follow the next set_handlers.
  void move_to(EventLoop& target, Task on_moved);
  /// See offload_connection. Requires that no handlers are set.
  void offload_to(EventLoop& io_loop);

  Connection& get_connection() { return *connection_; }

 private:
  /// A larger frame takes its buffer along, so that an idle channel keeps little memory.
  static constexpr size_t kMaxCopiedBytes = 4 * kKiB;

  template <typename Message>
  bool send_prefix(MessageType type, uint32_t request_id, const Message& message,
                   size_t payload_size) {
    encode_frame(send_buffer_, type, request_id, message, payload_size);
    if (send_buffer_.size() > sizeof(FrameHeader) + kMaxFrameBodyBytes) return false;
    if (send_buffer_.size() > kMaxCopiedBytes) {
      connection_->send(Bytes(std::exchange(send_buffer_, {})));
    } else {
      connection_->send_copy(send_buffer_);
    }
    return true;
  }
  void receive_data(Bytes data);
  void schedule_delivery();
  void deliver_frames();
  void report_closed(const Error& error);

  EventLoop* loop_;
  std::unique_ptr<Connection> connection_;
  /// Shared, so that a running handler survives its replacement.
  std::shared_ptr<Handlers> handlers_;
  FrameParser parser_;
  Bytes input_;
  /// The connection's close, held back until input_ is delivered.
  std::optional<Error> pending_close_;
  std::string send_buffer_;
  bool is_paused_ = false;
  bool is_closed_ = false;
  Lifetime lifetime_;
};

/// Returns the response or error in a frame that answers a request.
template <typename Response>
Result<Response> decode_response(const Frame& frame) {
  if (frame.type == MessageType::kResponse) return decode_struct<Response>(frame.body);
  if (frame.type != MessageType::kError) {
    return make_error(ErrorCode::kProtocolError, "expected a response, received message type={}",
                      static_cast<int>(frame.type));
  }
  const Result<Error> error = decode_struct<Error>(frame.body);
  if (!error) return make_error(error.error());
  return make_error(Error{error->code, error->message.substr(0, kMaxPeerMessageBytes)});
}

}  // namespace walwitness
