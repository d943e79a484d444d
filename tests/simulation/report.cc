#include "tests/simulation/report.h"

#include <cstdio>

#include "base/logging.h"

namespace walwitness::simulation {

Report::Report(World& world, bool is_tracing)
    : world_(world), start_time_(world.get_time()), is_tracing_(is_tracing) {
  set_log_level(is_tracing ? LogLevel::kDebug : LogLevel::kInfo);
  set_log_sink([this](LogLevel level, std::string_view message) {
    const Process* process = world_.get_running_process();
    if (process == nullptr || !process->is_alive()) return;
    add_trace("{}: {}", process->get_machine().get_name(), message);
    if (level == LogLevel::kError && on_error) on_error(message);
    if (level != LogLevel::kDebug) add_count("log: " + get_message_template(message));
  });
}

Report::~Report() {
  set_log_sink([](LogLevel, std::string_view) {});
}

SeedResult Report::get_result() const {
  SeedResult result = result_;
  result.trace_hash = world_.get_trace_hash();
  result.counters["total: events"] = world_.get_event_count();
  result.counters["total: simulated seconds"] =
      (world_.get_time() - start_time_) / std::chrono::seconds(1);
  return result;
}

void Report::print_line(std::string_view line) const {
  const std::chrono::duration<double> elapsed = world_.get_time() - start_time_;
  fmt::print("{:10.6f} {}\n", elapsed.count(), line);
  std::fflush(stdout);
}

std::string get_message_template(std::string_view message) {
  constexpr size_t kMaxWordCount = 9;
  std::string result;
  for (size_t word_count = 0; !message.empty() && word_count < kMaxWordCount;) {
    const std::string_view word = message.substr(0, message.find(' '));
    message.remove_prefix(std::min(message.size(), word.size() + 1));
    if (word.find_first_of("0123456789") != std::string_view::npos) continue;
    if (word_count++ > 0) result += ' ';
    result += word;
  }
  return result;
}

}  // namespace walwitness::simulation
