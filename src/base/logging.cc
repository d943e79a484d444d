#include "base/logging.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace walwitness {
namespace {

void write_to_standard_error(LogLevel level, std::string_view message) {
  static const auto logger = [] {
    auto created = spdlog::stderr_logger_mt("walwitness");
    created->set_level(spdlog::level::debug);
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  logger->log(
      static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level)),
      message);
}

LogLevel minimum_level = LogLevel::kInfo;
std::function<void(LogLevel, std::string_view)> current_sink = write_to_standard_error;

}  // namespace

void set_log_level(LogLevel level) {
  minimum_level = level;
}

void set_log_sink(std::function<void(LogLevel, std::string_view)> sink) {
  current_sink = std::move(sink);
}

void write_log_message(LogLevel level, fmt::string_view format, fmt::format_args args) {
  if (level < minimum_level) return;
  std::string escaped;
  for (const char character : fmt::vformat(format, args)) {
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
