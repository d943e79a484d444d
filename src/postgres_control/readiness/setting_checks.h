#pragma once

#include <string>
#include <vector>

#include "postgres/pq_connection.h"

/// The settings of a database node on which the promises depend. They apply to every node, because
/// any node can become the primary or a standby.
namespace walwitness::postgres {

using NodeSettings = std::map<std::string, std::string>;

/// Each element names a setting and its value, and says how to fix it.
struct SettingFindings {
  /// Settings that void a promise.
  std::vector<std::string> problems;
  /// Settings that only make a recovery slower.
  std::vector<std::string> warnings;
  /// See PendingRestart::reason.
  std::string restart_reason;
  /// Empty unless a standby can lose data until that restart. Not repeated in `problems`.
  std::string restart_problem;
};

std::string get_node_settings_query();
NodeSettings parse_node_settings(const PqResult& result);

/// Checks neither synchronous_standby_names nor the presence of the module.
SettingFindings check_settings(const NodeSettings& settings);

}  // namespace walwitness::postgres
