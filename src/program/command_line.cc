#include "program/command_line.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include <csignal>

#include "base/units.h"

namespace walwitness {
namespace {

/// Carries an action's error out of CLI11's callback.
struct ActionFailure : std::exception {
  explicit ActionFailure(Error cause) : error(std::move(cause)) {}
  Error error;
};

template <typename T>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, T& target,
                               const std::string& description,
                               Result<T> (*parse)(std::string_view)) {
  return command.add_option_function<std::string>(
      name,
      [&target, name, parse](const std::string& text) {
        const Result<T> value = parse(text);
        if (!value) throw CLI::ValidationError(name, value.error().message);
        target = *value;
      },
      description);
}

}  // namespace

int run_program(int argument_count, char** arguments, const std::string& name,
                const std::string& description,
                const std::function<void(CLI::App&)>& add_commands) {
  std::signal(SIGPIPE, SIG_IGN);
  CLI::App program(description, name);
  program.set_version_flag("--version", name + " " WALWITNESS_VERSION);
  add_commands(program);
  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : 2;
  } catch (const ActionFailure& failure) {
    fmt::print(stderr, "{}: {}\n", name, failure.error);
    return 1;
  }
  return 0;
}

void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const Status status = action(); !status) throw ActionFailure(status.error());
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description) {
  return add_parsed_option(command, name, byte_count, description, parse_size)
      ->type_name("SIZE")
      ->default_str(byte_count == 0 ? "" : format_size(byte_count));
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description) {
  return add_parsed_option(command, name, duration, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(format_duration(duration));
}

}  // namespace walwitness
