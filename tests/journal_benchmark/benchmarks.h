#pragma once

#include "program/command_line.h"

/// Benchmarks of the journal alone, without a network. Each function adds one subcommand.
namespace walwitness::journal {

void add_interference_command(CLI::App& program);
void add_commit_command(CLI::App& program);
void add_restart_command(CLI::App& program);

/// Fails unless `directory` is missing or empty, since the benchmarks delete it afterwards.
Status check_directory_is_unused(const std::string& directory);

}  // namespace walwitness::journal
