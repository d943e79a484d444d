#pragma once

#include <optional>

#include "walwitness/event_loop.h"

namespace walwitness {

/// For a command that has `loop` to itself: calls `start` with a callback, and runs the loop until
/// that callback has a result.
template <typename T>
Result<T> run_request(SystemLoop& loop, const std::function<void(Callback<T>)>& start) {
  std::optional<Result<T>> result;
  start([&](Result<T> value) {
    result.emplace(std::move(value));
    loop.stop();
  });
  while (!result) loop.run();
  return std::move(*result);
}

}  // namespace walwitness
