#include <toml++/toml.h>

#include <algorithm>

#include "program/command_line.h"

namespace walwitness {
namespace {

void add_value(CLI::Option& option, const toml::node& value) {
  if (const auto* text = value.as_string()) {
    option.add_result(text->get());
  } else if (const auto* integer = value.as_integer()) {
    option.add_result(std::to_string(integer->get()));
  } else if (const auto* flag = value.as_boolean()) {
    option.add_result(flag->get() ? "true" : "false");
  } else {
    throw CLI::ValidationError("expected a string, an integer, a boolean or an array of those");
  }
}

void apply_entry(CLI::App& command, std::string key, const toml::node& value) {
  std::ranges::replace(key, '_', '-');
  CLI::Option* option = command.get_option_no_throw("--" + key);
  if (option == nullptr || !option->get_configurable()) {
    throw CLI::ValidationError("unknown key; each key is the name of a flag");
  }
  if (option->count() > 0) return;
  if (const auto* elements = value.as_array()) {
    for (const toml::node& element : *elements) add_value(*option, element);
  } else {
    add_value(*option, value);
  }
  if (option->count() > 0) option->run_callback();
}

void apply_config_file(CLI::App& command, const std::string& path) {
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    throw CLI::ValidationError(
        fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
  }
  for (const auto& [key, value] : table) {
    try {
      apply_entry(command, std::string(key.str()), value);
    } catch (const CLI::Error& error) {
      throw CLI::ValidationError(
          fmt::format("{}:{}: {}: {}", path, key.source().begin.line, key.str(), error.what()));
    }
  }
}

}  // namespace

void add_config_option(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--config", [&command](const std::string& path) { apply_config_file(command, path); },
          "TOML file whose keys are flag names; flags override it")
      ->check(CLI::ExistingFile)
      ->configurable(false);
}

}  // namespace walwitness
