#pragma once

#include "operator/operations.h"
#include "program/runtime.h"

namespace walwitness {
namespace postgres {
class ClusterClient;
}

/// Returns the drivers of the databases that this program supports besides the native one.
DriverFactories get_driver_factories(Registry& registry);

/// Starts one of the Operator's commands, and reports its end to `on_done`.
using OperatorAction = std::function<void(Operator& commands, Callback<void> on_done)>;

/// Adds the options that every operator command has, and runs `action` when it is chosen. Progress
/// goes to standard error.
void set_operator_action(CLI::App& command, OperatorAction action);

/// The same for a command that is a sequence of blocking steps. A signal ends its process.
void set_blocking_action(CLI::App& command, std::function<Status(postgres::ClusterClient&)> action);

/// Adds the options with which a stream is placed and limited.
CLI::Option* add_parallel_flush_flag(CLI::App& command, bool& has_parallel_flush);
void add_stream_options(CLI::App& command, CreateStreamRequest& request);

/// Returns a callback that prints the members of the active configuration, then calls `on_done`.
Callback<Configuration> print_configuration(Callback<void> on_done);

}  // namespace walwitness
