#pragma once

#include <string>

#include "postgres_control/node/node_plans.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {

/// Names the stream to which a node was last attached. No code in the server reads it.
inline constexpr std::string_view kStreamSetting = "walwitness_node.stream";

/// Returns the postgresql.auto.conf with which `node` streams from `source`. It keeps the
/// lines of `old_content` that set nothing which walwitness owns, or set the value that it
/// requires.
Result<std::string> make_standby_file(const Configuration& configuration, const std::string& node,
                                      const WalSource& source, const std::string& old_content,
                                      const std::string& old_conninfo);

}  // namespace walwitness::postgres
