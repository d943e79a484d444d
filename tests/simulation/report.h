#pragma once

#include <map>
#include <string>

#include "tests/environment/world.h"

namespace walwitness::simulation {

/// The outcome of one seed.
struct SeedResult {
  /// "CHECK: details" of the first check that failed. Empty if all passed.
  std::string violation;
  uint64_t trace_hash = 0;
  /// How often each fault, message, error and log statement occurred.
  std::map<std::string, uint64_t> counters;
  WALWITNESS_FIELDS(violation, trace_hash, counters)
};

/// Collects a seed's result, and receives the log messages of all simulated processes.
class Report {
 public:
  Report(World& world, bool is_tracing);
  ~Report();

  template <typename... Args>
  void add_violation(std::string_view check, fmt::format_string<Args...> format, Args&&... args) {
    const std::string details = fmt::format(format, std::forward<Args>(args)...);
    add_trace("VIOLATION {}: {}", check, details);
    if (!has_violation()) result_.violation = fmt::format("{}: {}", check, details);
  }
  bool has_violation() const { return !result_.violation.empty(); }

  /// Prints a line with the simulated time, if tracing is enabled.
  template <typename... Args>
  void add_trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (is_tracing_) print_line(fmt::format(format, std::forward<Args>(args)...));
  }
  bool is_tracing() const { return is_tracing_; }

  void add_count(const std::string& counter, uint64_t count = 1) {
    if (count > 0) result_.counters[counter] += count;
  }
  SeedResult get_result() const;

  /// Optional. Receives each message of a process at LogLevel::kError.
  std::function<void(std::string_view message)> on_error;

 private:
  void print_line(std::string_view line) const;

  World& world_;
  TimePoint start_time_;
  bool is_tracing_;
  SeedResult result_;
};

/// Returns the first words of `message` without the words that contain a digit, which are values
/// and names. The result identifies the statement that produced the message.
std::string get_message_template(std::string_view message);

}  // namespace walwitness::simulation
