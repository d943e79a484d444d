#pragma once

#include "postgres_control/node/node_plans.h"

/// Changes the witnesses of a primary within its term. Performs no I/O.
///
/// Each process reloads synchronous_standby_names in its own time, so the list excludes nobody. The
/// slots do: a witness without one receives no WAL, and confirms neither a commit nor a read.
namespace walwitness::postgres {

/// Returns true if the primary has adopted a revision above that of `configuration`, or the same
/// one with other witnesses. Applying `configuration` could then restore a dropped witness.
bool has_superseding_witnesses(const Configuration& configuration, const NodeState& state);

/// Returns the list that the primary must have loaded before its slots change.
WitnessList get_expected_list(const Configuration& configuration, const NodeState& state);
/// Is empty once the session has loaded that list.
Statements plan_witness_list(const Configuration& configuration, const NodeState& state);

/// Its only value is true if this session has the module, or a new one would. Needs no transaction
/// ID.
std::string_view get_module_query();

/// Returns why the primary cannot count one more witness, or an empty string.
std::string describe_mirror_problem(const Configuration& configuration, const NodeState& state,
                                    bool has_module);

}  // namespace walwitness::postgres
