#include "program/command_line.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include <csignal>
#include <cstring>

#include "base/units.h"
#include "io/socket_address.h"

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
    // If both streams share a file, the error follows the output that it refers to.
    std::fflush(stdout);
    fmt::print(stderr, "{}: {}\n", name, failure.error);
    return 1;
  }
  if (std::fflush(stdout) == 0) return 0;
  fmt::print(stderr, "{}: cannot write to standard output: {}\n", name, std::strerror(errno));
  return 1;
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

CLI::Option* add_advertise_option(CLI::App& command, const std::string& name, std::string& address,
                                  const std::string& description) {
  return command.add_option(name, address, description)->check([](const std::string& text) {
    const Result<HostAndPort> parsed = parse_address(text);
    if (!parsed) return parsed.error().message;
    return parsed->port == 0 ? fmt::format("nothing can connect to port 0 of '{}'", text) : "";
  });
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description) {
  return add_parsed_option(command, name, duration, description, parse_duration)
      ->type_name("DURATION")
      ->default_str(format_duration(duration));
}

}  // namespace walwitness
