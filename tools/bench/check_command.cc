#include "base/check.h"
#include "io/local_files.h"
#include "tools/bench/commands.h"
#include "tools/bench/fault_log.h"
#include "tools/bench/verification.h"
#include "tools/checker/history_file.h"

namespace walwitness::bench {
namespace {

struct CheckOptions {
  std::vector<std::string> paths;
  std::string fault_log_path;
  bool is_json = false;
};

Result<std::vector<LoggedFault>> read_fault_log(const std::string& path) {
  if (path.empty()) return std::vector<LoggedFault>();
  ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFaultLogBytes));
  return parse_fault_log(text, path);
}

Status check_files(const CheckOptions& options) {
  ASSIGN_OR_RETURN(std::vector<LoggedFault> faults, read_fault_log(options.fault_log_path));
  FaultLogAnalysis analysis(std::move(faults));
  Verification verification;
  for (const std::string& path : options.paths) {
    ASSIGN_OR_RETURN(const std::string content, read_file(path));
    Result<checker::StreamHistory> history = checker::decode_history(content);
    if (!history) return make_error(history.error().code, "{}: {}", path, history.error().message);
    analysis.add_history(*history);
    verification.add_history(*history);
  }
  Json report = {{"streams", options.paths.size()},
                 {"verification_errors", verification.get_violation_count()},
                 {"errors", verification.get_messages()}};
  verification.add_figures(report);
  report["faults"] = analysis.build_report();
  return print_report(report, options.is_json);
}

}  // namespace

void add_check_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("check", "Check saved histories again");
  const auto options = std::make_shared<CheckOptions>();
  command.add_option("FILE", options->paths, "History files from `run --output-directory`")
      ->required();
  command.add_option("--fault-log", options->fault_log_path,
                     "JSON file of the faults that were applied to an existing cluster");
  command.add_flag("--json", options->is_json, "Print the report as JSON");
  set_action(command, [options] { return check_files(*options); });
}

}  // namespace walwitness::bench
