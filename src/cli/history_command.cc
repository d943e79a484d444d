#include <cstdio>

#include "base/check.h"
#include "cli/commands.h"
#include "operator/history.h"
#include "operator/status_format.h"
#include "program/runtime.h"

namespace walwitness {
namespace {

struct HistoryOptions {
  RuntimeOptions runtime;
  std::string stream;
  bool is_json = false;
};

Status print_history(const Result<std::vector<RegistryEntry>>& entries,
                     const HistoryOptions& options) {
  if (!entries) {
    return make_error(entries.error().code, "cannot read the registry: {}",
                      entries.error().message);
  }
  const auto report_ignored = [](const std::string& message) {
    fmt::print(stderr, "{}\n", replace_control_characters(message));
  };
  ASSIGN_OR_RETURN(const auto history, collect_history(*entries, options.stream, report_ignored));
  const std::string text = (options.is_json ? format_history_json : format_history_table)(history);
  if (std::fputs(text.c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write to standard output");
  }
  return {};
}

Status run_history(const HistoryOptions& options) {
  if (!options.stream.empty()) RETURN_IF_ERROR(validate_name("stream", options.stream));
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(options.runtime));
  ASSIGN_OR_RETURN(Registry* const registry, runtime->get_registry());
  // One read, so that an event that moves from a record to its history key is in one of them.
  registry->read(kRootKeyPrefix, Registry::Match::kPrefix,
                 [&](const auto& entries) { runtime->stop(print_history(entries, options)); });
  return runtime->run([&] { runtime->stop(make_error(ErrorCode::kUnavailable, "interrupted")); });
}

}  // namespace

void add_history_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "history", "Show past terms and edits, with their cause, actor, override and pause");
  auto options = std::make_shared<HistoryOptions>();
  add_runtime_options(command, options->runtime);
  command.add_option("STREAM", options->stream, "Show only this stream, which may be deleted");
  command.add_flag("--json", options->is_json, "Print one line of JSON");
  set_action(command, [options] { return run_history(*options); });
}

}  // namespace walwitness
