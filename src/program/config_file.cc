#include <algorithm>

#include "io/local_files.h"
#include "program/command_line.h"
#include "program/toml_document.h"

namespace walwitness {
namespace {

void add_value(CLI::Option& option, const toml::node& value) {
  if (const auto* text = value.as_string()) {
    option.add_result(text->get());
  } else if (const auto* integer = value.as_integer()) {
    option.add_result(std::to_string(integer->get()));
  } else if (const auto* number = value.as_floating_point()) {
    option.add_result(fmt::format("{}", number->get()));
  } else if (const auto* flag = value.as_boolean()) {
    option.add_result(flag->get() ? "true" : "false");
  } else {
    throw CLI::ValidationError("expected a string, a number, a boolean or an array of those");
  }
}

void apply_entry(CLI::App& command, std::string key, const toml::node& value) {
  // With two spellings, a file could set one option twice.
  if (key.find('-') != std::string::npos) throw CLI::ValidationError("write '_' in place of '-'");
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
  const Result<std::string> text = read_file(path, kMaxTomlBytes);
  if (!text) throw CLI::ValidationError(text.error().message);
  const Result<toml::table> table = parse_toml(*text);
  if (!table) throw CLI::ValidationError(fmt::format("{}: {}", path, table.error().message));
  for (const auto& [key, value] : *table) {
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
