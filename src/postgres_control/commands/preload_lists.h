/// Adds the module to a node's lists of preloaded libraries, and removes it. A session loads
/// kSessionPreloadSetting after the next reload, but only kSharedPreloadSetting, which needs a
/// restart, covers replay, WAL senders and autovacuum.
#pragma once

#include "postgres_control/commands/cluster_client.h"

namespace walwitness::postgres {

inline constexpr std::string_view kSessionPreloadSetting = "session_preload_libraries";
inline constexpr std::string_view kSharedPreloadSetting = "shared_preload_libraries";

/// Each entry is without its quotes.
using Libraries = std::vector<std::string>;

struct PreloadList {
  std::string_view setting;
  /// The value in effect.
  Libraries loaded;
  /// The value in the configuration files, which can be waiting for a restart.
  Libraries configured;
  /// The same without postgresql.auto.conf.
  Libraries inherited;
  /// The server's command line has the setting, so the files have no effect.
  bool is_on_command_line = false;
};

Result<PreloadList> read_preload_list(ClusterClient& client, const Configuration& configuration,
                                      const Member& node, std::string_view setting);

/// Returns the entry of `libraries` that names the module, or an empty string.
std::string find_module(const Libraries& libraries);

/// Appends `module` to the configured value, unless that names the module already.
Statements plan_module_addition(const PreloadList& list, const std::string& module);
/// Removes the module from the value in postgresql.auto.conf, and that value itself if it then
/// adds nothing to the other files.
Statements plan_module_removal(const PreloadList& list);

/// Succeeds if a restart of `node` would load the module, would apply no other change that needs a
/// restart, and would find every preloaded library, its TLS files and a valid pg_hba.conf.
Status check_preload_restart(ClusterClient& client, const Configuration& configuration,
                             const Member& node);

}  // namespace walwitness::postgres
