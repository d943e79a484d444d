#include <filesystem>

#include "tests/journal_benchmark/benchmarks.h"

namespace walwitness::journal {

Status check_directory_is_unused(const std::string& directory) {
  if (!std::filesystem::exists(directory) || std::filesystem::is_empty(directory)) return {};
  return make_error(ErrorCode::kAlreadyExists, "directory {} is not empty", directory);
}

}  // namespace walwitness::journal

int main(int argument_count, char** arguments) {
  using namespace walwitness;
  return run_program(argument_count, arguments, "journal-benchmark",
                     "Measures the journal alone, without a network", [](CLI::App& program) {
                       program.require_subcommand(1);
                       journal::add_interference_command(program);
                       journal::add_commit_command(program);
                       journal::add_restart_command(program);
                     });
}
