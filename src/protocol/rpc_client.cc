#include "protocol/rpc_client.h"

#include "base/units.h"
#include "protocol/identity.h"

namespace walwitness {

RpcClient::RpcClient(EventLoop& loop, std::string address)
    : loop_(loop), address_(std::move(address)) {}

uint32_t RpcClient::begin_call(Duration timeout, std::optional<std::string> stream,
                               Callback<const Frame*> on_done) {
  if (!channel_) {
    channel_ = std::make_unique<Channel>(loop_, loop_.get_network().connect(address_));
    channel_->set_handlers({.on_frame = [this](const Frame& frame) { handle_response(frame); },
                            .on_closed = [this](Error error) { fail_all_calls(error); }});
  }
  if (++last_request_id_ == 0) ++last_request_id_;
  const uint32_t request_id = last_request_id_;
  auto timer =
      loop_.create_timer([this, request_id, timeout] { handle_timeout(request_id, timeout); });
  timer->start(timeout);
  calls_[request_id] =
      Call{std::move(on_done), std::move(timer), received_frame_count_, std::move(stream)};
  return request_id;
}

void RpcClient::refuse_oversized_call(uint32_t request_id) {
  loop_.defer(lifetime_.guard([on_done = calls_.extract(request_id).mapped().on_done] {
    on_done(make_error(make_body_size_error("request")));
  }));
}

void RpcClient::handle_response(const Frame& frame) {
  ++received_frame_count_;
  const auto entry = calls_.extract(frame.request_id);
  if (!entry) return;
  const Call& call = entry.mapped();
  const Status status =
      call.stream ? authorize_server(channel_->get_connection().get_peer_name(), *call.stream)
                  : Status();
  if (!status) return call.on_done(make_error(status.error()));
  call.on_done(&frame);
}

void RpcClient::handle_timeout(uint32_t request_id, Duration timeout) {
  const Error error{ErrorCode::kTimeout, fmt::format("{} did not answer within timeout={}",
                                                     address_, format_duration(timeout))};
  if (calls_.at(request_id).received_frame_count == received_frame_count_) {
    return fail_all_calls(error);
  }
  calls_.extract(request_id).mapped().on_done(make_error(error));
}

void RpcClient::fail_all_calls(const Error& error) {
  channel_.reset();
  const std::weak_ptr<void> token = lifetime_.get_token();
  for (auto& [request_id, call] : std::exchange(calls_, {})) {
    if (!token.expired()) call.on_done(make_error(error));
  }
}

}  // namespace walwitness
