#pragma once

#include <map>

#include "protocol/channel.h"

namespace walwitness {

/// Sends concurrent requests to one address, connecting on demand. A request is never retried. A
/// timeout closes the connection if nothing arrived since the request was sent, so that the next
/// request does not wait behind TCP retransmission. A callback may destroy the client.
class RpcClient {
 public:
  RpcClient(EventLoop& loop, std::string address);

  template <typename Request>
  void call(const Request& request, Duration timeout,
            Callback<typename Request::Response> on_done) {
    using Response = typename Request::Response;
    const uint32_t request_id = begin_call(
        timeout, find_stream(request), [on_done = std::move(on_done)](Result<const Frame*> frame) {
          if (!frame) return on_done(make_error(frame.error()));
          on_done(decode_response<Response>(**frame));
        });
    if (!channel_->send(request, request_id)) refuse_oversized_call(request_id);
  }

  const std::string& get_address() const { return address_; }
  bool has_pending_calls() const { return !calls_.empty(); }

 private:
  struct Call {
    Callback<const Frame*> on_done;
    std::unique_ptr<Timer> timer;
    /// Value of received_frame_count_ when the request was sent.
    uint64_t received_frame_count = 0;
    /// The argument of authorize_server, or nullopt if the request continues an authorized one.
    std::optional<std::string> stream;
  };

  template <typename Request>
  static std::optional<std::string> find_stream(const Request& request) {
    if constexpr (Request::kType == MessageType::kGetHostStatus ||
                  Request::kType == MessageType::kReportReadiness ||
                  Request::kType == MessageType::kListMarks || requires { request.mark; }) {
      return "";
    } else if constexpr (requires { request.stream; }) {
      return request.stream;
    } else if constexpr (requires { request.base; }) {
      return request.base.stream;
    } else if constexpr (requires { request.configuration; }) {
      return request.configuration.stream;
    }
    return std::nullopt;
  }
  uint32_t begin_call(Duration timeout, std::optional<std::string> stream,
                      Callback<const Frame*> on_done);
  /// Fails only this call. The server would close the connection, which other calls share.
  void refuse_oversized_call(uint32_t request_id);
  void handle_response(const Frame& frame);
  void handle_timeout(uint32_t request_id, Duration timeout);
  void fail_all_calls(const Error& error);

  EventLoop& loop_;
  std::string address_;
  std::unique_ptr<Channel> channel_;
  std::map<uint32_t, Call> calls_;
  uint32_t last_request_id_ = 0;
  uint64_t received_frame_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
