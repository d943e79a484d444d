#pragma once

#include "controller/operations.h"
#include "program/runtime.h"

namespace walwitness {

/// Returns the drivers of the databases that this program supports besides the native one.
DriverFactories get_driver_factories();

/// Starts one of the Operator's commands, and reports its end to `on_done`.
using OperatorAction = std::function<void(Operator& commands, Callback<void> on_done)>;

/// Adds the options that every operator command has, and runs `action` when it is chosen. Progress
/// goes to standard error.
void set_operator_action(CLI::App& command, OperatorAction action);

/// Returns a callback that prints the members of the active configuration, then calls `on_done`.
Callback<Configuration> print_configuration(Callback<void> on_done);

}  // namespace walwitness
