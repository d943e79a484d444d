#include "base/logging.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace walwitness {
namespace {

template <typename Logger, typename... Args>
std::shared_ptr<spdlog::logger> create_logger(Args... args) {
  auto logger = std::make_shared<Logger>(
      "walwitness", std::make_shared<spdlog::sinks::stderr_sink_mt>(), args...);
  logger->set_level(spdlog::level::debug);
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  return logger;
}

spdlog::level::level_enum convert_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

void write_to_standard_error(LogLevel level, std::string_view message) {
  static const auto logger = create_logger<spdlog::logger>();
  logger->log(convert_level(level), message);
}

/// The pool's thread is joined before the logger is destroyed. ThreadSanitizer does not see that
/// thread release its references to the logger, because spdlog is not instrumented.
struct BackgroundSink {
  std::shared_ptr<spdlog::logger> logger;
  std::shared_ptr<spdlog::details::thread_pool> pool =
      std::make_shared<spdlog::details::thread_pool>(BackgroundLogging::kMaxQueuedCount, 1);
  std::atomic<size_t> reported_count = 0;
};

LogLevel minimum_level = LogLevel::kInfo;
std::function<void(LogLevel, std::string_view)> current_sink = write_to_standard_error;

}  // namespace

void set_log_level(LogLevel level) {
  minimum_level = level;
}

void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) {
  current_sink = std::move(sink);
}

BackgroundLogging::BackgroundLogging() {
  const auto sink = std::make_shared<BackgroundSink>();
  sink->logger = create_logger<spdlog::async_logger>(sink->pool,
                                                     spdlog::async_overflow_policy::overrun_oldest);
  set_log_sink([sink](LogLevel level, std::string_view message) {
    const size_t dropped_count = sink->pool->overrun_counter();
    if (sink->reported_count.exchange(dropped_count) == dropped_count)
      return sink->logger->log(convert_level(level), message);
    sink->logger->log(convert_level(level), "{} (standard error is too slow: dropped_count={})",
                      message, dropped_count);
  });
}

BackgroundLogging::~BackgroundLogging() {
  set_log_sink(write_to_standard_error);
}

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args args) {
  if (level < minimum_level) return;
  std::string escaped;
  for (const char character : fmt::vformat(format, args)) {
    if (escaped.size() >= kMaxLogMessageBytes) return current_sink(level, escaped + "...");
    const auto code = static_cast<unsigned char>(character);
    if (code < 0x20 || code == 0x7f) {
      escaped += fmt::format("\\x{:02x}", code);
    } else {
      escaped += character;
    }
  }
  current_sink(level, escaped);
}

}  // namespace walwitness
