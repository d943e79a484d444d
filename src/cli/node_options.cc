#include "cli/node_options.h"

namespace walwitness {

void add_node_options(CLI::App& command, postgres::RejoinRequest& request) {
  command.add_option("--data-directory", request.data_directory, "The node's data directory")
      ->required()
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  command.add_option("--bin-directory", request.bin_directory,
                     "Directory of pg_ctl, pg_rewind and pg_basebackup (default: search PATH)");
  command
      .add_option("--config-file", request.config_file,
                  "postgresql.conf, if it is outside the data directory")
      ->check(CLI::ExistingFile);
  command.add_option("--start-command", request.start_command,
                     "Shell command that starts the server and returns (default: pg_ctl)");
  command.add_option("--restore-command", request.restore_command,
                     "Shell command that restores a backup into $PGDATA (default: pg_basebackup)");
  add_duration_option(command, "--timeout", request.timeout,
                      "Limit of each wait for the stream; a copy may stall 3 times as long");
}

}  // namespace walwitness
