#pragma once

#include <string>

#include "operator/cluster_status.h"

namespace walwitness {

/// Returns one line. Scripts rely on its field names and types, whichever nodes are reachable.
std::string format_status_json(const ClusterStatus& status);
/// Returns tables of the streams, replicas and hosts, followed by what needs attention.
std::string format_status_table(const ClusterStatus& status);

/// Aligns the columns. Returns nothing if `rows` has only the header.
std::string format_table(const std::vector<std::vector<std::string>>& rows);

/// Keeps text from other nodes from reaching a terminal as control sequences.
std::string replace_control_characters(std::string text);

}  // namespace walwitness
