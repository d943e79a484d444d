#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <optional>

#include "base/result_testing.h"
#include "walwitness/event_loop.h"

/// Support for tests that use a real loop.
namespace walwitness {

/// Runs `loop` until `condition` holds. Returns false after `timeout`.
inline bool run_until(SystemLoop& loop, const std::function<bool()>& condition,
                      Duration timeout = std::chrono::seconds(60)) {
  const TimePoint deadline = loop.get_time() + timeout;
  const std::unique_ptr<Timer> timer = loop.create_timer([&] { loop.stop(); });
  while (!condition()) {
    if (loop.get_time() > deadline) return false;
    timer->start(std::chrono::microseconds(200));
    loop.run();
  }
  return true;
}

inline void run_for(SystemLoop& loop, Duration duration) {
  run_until(loop, [] { return false; }, duration);
}

/// Calls `start` with a callback, and runs `loop` until that callback has a result.
template <typename T>
Result<T> wait_for_result(SystemLoop& loop, const std::function<void(Callback<T>)>& start) {
  std::optional<Result<T>> result;
  start([&](Result<T> value) { result.emplace(std::move(value)); });
  CHECK(!result, "the callback ran inside the call that started the operation");
  CHECK(run_until(loop, [&] { return result.has_value(); }), "the operation did not complete");
  return std::move(*result);
}

/// Destruction removes the directory with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& parent = testing::TempDir())
      : path_(std::filesystem::path(parent) / "walwitness-XXXXXX") {
    CHECK(::mkdtemp(path_.data()) != nullptr, "cannot create directory {}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }
  std::string get_path(std::string_view name) const { return fmt::format("{}/{}", path_, name); }

 private:
  std::string path_;
};

}  // namespace walwitness
