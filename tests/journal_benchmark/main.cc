#include "tests/journal_benchmark/benchmarks.h"

int main(int argument_count, char** arguments) {
  using namespace walwitness;
  return run_program(argument_count, arguments, "journal-benchmark",
                     "Measures the journal without a real network", [](CLI::App& program) {
                       program.require_subcommand(1);
                       journal::add_interference_command(program);
                       journal::add_commit_command(program);
                       journal::add_restart_command(program);
                     });
}
