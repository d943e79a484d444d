#pragma once

#include "program/command_line.h"

/// Benchmarks of the journal, without a real network. Each function adds one subcommand.
namespace walwitness::journal {

void add_interference_command(CLI::App& program);
void add_commit_command(CLI::App& program);
void add_restart_command(CLI::App& program);

}  // namespace walwitness::journal
