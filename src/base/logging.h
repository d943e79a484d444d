#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <string_view>

namespace walwitness {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError, kOff };

/// Both setters must be called before other threads start. The defaults are kInfo and a sink that
/// writes to standard error. Control characters in messages reach the sink escaped.
void set_log_level(LogLevel level);
void set_log_sink(std::function<void(LogLevel, std::string_view message)> sink);

/// While it exists, a thread of its own writes the log, so that a standard error that blocks cannot
/// stall an event loop. Beyond kMaxQueuedCount messages, the oldest are dropped and counted. Create
/// it before other threads start, and destroy it after they end.
class BackgroundLogging {
 public:
  static constexpr size_t kMaxQueuedCount = 2048;

  BackgroundLogging();
  BackgroundLogging(const BackgroundLogging&) = delete;
  /// Writes the queued messages, and restores the default sink.
  ~BackgroundLogging();
};

/// A longer message is truncated.
inline constexpr size_t kMaxLogMessageBytes = 8192;

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args args);

template <typename... Args>
void log_debug(fmt::format_string<Args...> format, Args&&... args) {
  write_log_message(LogLevel::kDebug, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  write_log_message(LogLevel::kInfo, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  write_log_message(LogLevel::kWarning, format, fmt::make_format_args(args...));
}
template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... args) {
  write_log_message(LogLevel::kError, format, fmt::make_format_args(args...));
}

}  // namespace walwitness
