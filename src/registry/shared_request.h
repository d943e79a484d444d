#pragma once

#include <vector>

#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness::etcd {

/// Runs one request at a time for any number of callers. Each caller receives the result of a
/// request that started after its call. A callback may destroy this object.
template <typename T>
class SharedRequest {
 public:
  /// `send_request` must complete in a later event.
  explicit SharedRequest(std::function<void(Callback<T>)> send_request)
      : send_request_(std::move(send_request)) {}

  void request_result(Callback<T> on_done) {
    waiting_callers_.push_back(std::move(on_done));
    start_request();
  }

 private:
  void start_request() {
    if (is_running_ || waiting_callers_.empty()) return;
    is_running_ = true;
    send_request_([this, callers = std::exchange(waiting_callers_, {})](const Result<T>& result) {
      const std::weak_ptr<void> lifetime_token = lifetime_.get_token();
      for (const Callback<T>& on_done : callers) {
        on_done(result);
        if (lifetime_token.expired()) return;
      }
      is_running_ = false;
      start_request();
    });
  }

  std::function<void(Callback<T>)> send_request_;
  std::vector<Callback<T>> waiting_callers_;
  bool is_running_ = false;
  Lifetime lifetime_;
};

}  // namespace walwitness::etcd
