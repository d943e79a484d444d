#include "protocol/channel.h"

#include "protocol/offloaded_connection.h"

namespace walwitness {

Error make_body_size_error(std::string_view subject) {
  return {ErrorCode::kLimitExceeded,
          fmt::format("the {} exceeds the limit of {} bytes", subject, kMaxFrameBodyBytes)};
}

Channel::Channel(EventLoop& loop, std::unique_ptr<Connection> connection)
    : loop_(&loop), connection_(std::move(connection)) {}

void Channel::set_handlers(Handlers handlers) {
  handlers_ = std::make_shared<Handlers>(std::move(handlers));
  connection_->set_handlers({.on_data = [this](Bytes data) { receive_data(std::move(data)); },
                             .on_sent =
                                 [this] {
                                   const auto current = handlers_;
                                   if (current->on_sent && !is_closed_) current->on_sent();
                                 },
                             .on_closed =
                                 [this](Error error) {
                                   pending_close_ = std::move(error);
                                   deliver_frames();
                                 }});
  schedule_delivery();
}

void Channel::set_reading_paused(bool is_paused) {
  if (is_paused == is_paused_) return;
  is_paused_ = is_paused;
  connection_->set_reading_paused(is_paused);
  schedule_delivery();
}

void Channel::move_to(EventLoop& target, Task on_moved) {
  lifetime_.reset();
  handlers_.reset();
  loop_ = &target;
  connection_->move_to(target, std::move(on_moved));
}

void Channel::offload_to(EventLoop& io_loop) {
  connection_ = offload_connection(*loop_, io_loop, std::move(connection_));
}

void Channel::receive_data(Bytes data) {
  if (is_closed_) return;
  if (handlers_->on_first_data) std::exchange(handlers_->on_first_data, {})();
  if (input_.empty()) {
    input_ = std::move(data);
  } else if (!input_.try_extend(data)) {
    input_ = Bytes(std::string(input_.view()).append(data.view()));
  }
  deliver_frames();
}

void Channel::schedule_delivery() {
  if (is_paused_ || (input_.empty() && !pending_close_)) return;
  loop_->defer(lifetime_.guard([this] { deliver_frames(); }));
}

void Channel::deliver_frames() {
  const std::weak_ptr<void> token = lifetime_.get_token();
  while (!is_paused_ && !is_closed_) {
    const Result<std::optional<Frame>> parsed = parser_.parse_next(input_);
    if (!parsed) {
      send_error(parsed.error());
      return report_closed(parsed.error());
    }
    if (!parsed->has_value()) {
      input_ = {};
      if (pending_close_) return report_closed(*pending_close_);
      if (handlers_->on_parsed)
        std::shared_ptr(handlers_)->on_parsed(parser_.get_incomplete_bytes());
      return;
    }
    const Frame& frame = **parsed;
    if (frame.type == MessageType::kError && frame.request_id == 0) {
      return report_closed(decode_response<EmptyResponse>(frame).error());
    }
    const auto current = handlers_;
    current->on_frame(frame);
    if (token.expired()) return;
  }
}

void Channel::report_closed(const Error& error) {
  is_closed_ = true;
  const auto current = handlers_;
  current->on_closed(error);
}

}  // namespace walwitness
