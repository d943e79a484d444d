#pragma once

#include <CLI/App.hpp>

#include <functional>
#include <map>
#include <string>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

/// Parses the arguments, runs the chosen action and returns the exit status: 0 on success, 1 if the
/// action failed and 2 for bad usage. Errors go to standard error.
int run_program(int argument_count, char** arguments, const std::string& name,
                const std::string& description, const std::function<void(CLI::App&)>& add_commands);

/// Runs `action` once `command` has been parsed. The action must own the option variables.
void set_action(CLI::App& command, std::function<Status()> action);

/// Both add an option with a unit, such as 64MiB or 30ms. The variable holds the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& duration,
                                 const std::string& description);
/// Accepts a HOST:PORT that other machines dial, so the process itself would notice no mistake.
CLI::Option* add_advertise_option(CLI::App& command, const std::string& name, std::string& address,
                                  const std::string& description);

/// Adds an option whose value is one of the names in `choices`.
template <typename T>
CLI::Option* add_choice_option(CLI::App& command, const std::string& name,
                               std::function<void(T)> on_choice,
                               const std::map<std::string, T>& choices,
                               const std::string& description) {
  return command
      .add_option_function<std::string>(
          name, [on_choice, choices](const std::string& text) { on_choice(choices.at(text)); },
          description)
      ->check(CLI::IsMember(choices));
}

/// Adds --config FILE. Each key of the TOML file names an option of `command`, with `_` for `-`,
/// and applies unless the command line or the environment sets that option.
void add_config_option(CLI::App& command);

}  // namespace walwitness
