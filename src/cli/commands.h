#pragma once

#include "program/command_line.h"

/// Each function adds one group of subcommands to the walwitness command.
namespace walwitness {

void add_serve_command(CLI::App& program);
void add_controller_command(CLI::App& program);
void add_stream_commands(CLI::App& program);
void add_replica_commands(CLI::App& program);
void add_postgres_commands(CLI::App& program);
void add_agent_command(CLI::App& group);
void add_rejoin_commands(CLI::App& group);
void add_status_command(CLI::App& program);
void add_history_command(CLI::App& program);
void add_reconfiguration_commands(CLI::App& program);
void add_certificate_command(CLI::App& program);
void add_access_command(CLI::App& program);
void add_journal_command(CLI::App& program);
void add_object_store_command(CLI::App& program);

}  // namespace walwitness
