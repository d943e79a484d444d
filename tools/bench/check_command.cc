#include "base/check.h"
#include "tools/bench/commands.h"
#include "tools/bench/process.h"
#include "tools/bench/verification.h"
#include "tools/checker/history_file.h"

namespace walwitness::bench {
namespace {

struct CheckOptions {
  std::vector<std::string> paths;
  bool is_json = false;
};

Status check_files(const CheckOptions& options) {
  Verification verification;
  for (const std::string& path : options.paths) {
    ASSIGN_OR_RETURN(const std::string content, read_file(path));
    const Result<checker::StreamHistory> history = checker::decode_history(content);
    if (!history) return make_error(history.error().code, "{}: {}", path, history.error().message);
    verification.add_history(*history);
  }
  Json report = {{"streams", options.paths.size()},
                 {"verification_errors", verification.get_violation_count()},
                 {"errors", verification.get_messages()}};
  verification.add_figures(report);
  return print_report(report, options.is_json);
}

}  // namespace

void add_check_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("check", "Check saved histories again");
  const auto options = std::make_shared<CheckOptions>();
  command.add_option("FILE", options->paths, "History files from `run --output-directory`")
      ->required();
  command.add_flag("--json", options->is_json, "Print the report as JSON");
  set_action(command, [options] { return check_files(*options); });
}

}  // namespace walwitness::bench
