#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  using namespace walwitness;
  return run_program(argument_count, arguments, "walwitness",
                     "A log-only witness: the second durable copy of every commit",
                     [](CLI::App& program) {
                       program.require_subcommand(1);
                       add_serve_command(program);
                       add_controller_command(program);
                       add_stream_commands(program);
                       add_replica_commands(program);
                       add_postgres_commands(program);
                       add_status_command(program);
                       add_history_command(program);
                       add_reconfiguration_commands(program);
                       add_certificate_command(program);
                       add_access_command(program);
                       add_journal_command(program);
                       add_object_store_command(program);
                     });
}
