#include "tools/bench/commands.h"

int main(int argument_count, char** arguments) {
  using namespace walwitness;
  return run_program(argument_count, arguments, "walwitness-bench",
                     "Load generator and history checker", [](CLI::App& program) {
                       program.require_subcommand(1);
                       bench::add_run_command(program);
                       bench::add_witness_command(program);
                       bench::add_probe_command(program);
                       bench::add_check_command(program);
                     });
}
