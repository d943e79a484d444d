#pragma once

#include "postgres_control/rejoin/rejoin.h"
#include "program/command_line.h"

namespace walwitness {

/// Adds the options that describe a PostgreSQL node on this machine, and how it is restored.
void add_node_options(CLI::App& command, postgres::RejoinRequest& request);

}  // namespace walwitness
