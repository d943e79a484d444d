#pragma once

#include <string>
#include <vector>

namespace walwitness {

/// Returns the prefixes of all keys that ClusterState::apply_entry uses. In a large fleet, reading
/// them concurrently is faster than reading the root's pages in sequence.
std::vector<std::string> list_cluster_key_prefixes();

}  // namespace walwitness
