#include "postgres_control/node/standby_file.h"

#include <algorithm>
#include <sstream>

#include "base/check.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "postgres_control/node/statements.h"

namespace walwitness::postgres {
namespace {

constexpr std::string_view kOwnedSettings[] = {"default_transaction_read_only",
                                               "primary_conninfo",
                                               "primary_slot_name",
                                               "recovery_target_timeline",
                                               "restore_command",
                                               "synchronous_standby_names",
                                               "walwitness.enforce",
                                               kStreamSetting,
                                               kWitnessRoleSetting};
/// As ALTER SYSTEM writes them. Each can override an unsafe value in postgresql.conf.
constexpr std::string_view kSafeLines[] = {"default_transaction_read_only = 'off'",
                                           "recovery_target_timeline = 'latest'",
                                           "restore_command = ''", "walwitness.enforce = 'on'"};

}  // namespace

Result<std::string> make_standby_file(const Configuration& configuration, const std::string& node,
                                      const WalSource& source, const std::string& old_content,
                                      const std::string& old_conninfo) {
  std::string content;
  std::istringstream lines(old_content);
  for (std::string line; std::getline(lines, line);) {
    const std::string name = line.substr(0, line.find_first_of(" ="));
    if (std::ranges::count(kOwnedSettings, name) == 0 || std::ranges::count(kSafeLines, line) > 0) {
      content += line + "\n";
    }
  }
  ASSIGN_OR_RETURN(auto settings, make_standby_settings(configuration, node, source, old_conninfo));
  // Slot synchronization needs a database, and a former primary may have had no primary_conninfo.
  ConnectionParameters parameters = parse_conninfo(settings["primary_conninfo"]);
  parameters.try_emplace("dbname", get_setting(configuration, kDatabaseSetting));
  settings["primary_conninfo"] = format_conninfo(parameters);
  settings["synchronous_standby_names"] = get_witness_name(configuration.term);
  settings[std::string(kStreamSetting)] = configuration.stream;
  settings[kWitnessRoleSetting] = get_setting(configuration, kReplicationUserSetting);
  for (const auto& [name, value] : settings) {
    // A configuration file has the escapes of an E'' literal.
    content += fmt::format("{} = {}\n", name, quote_literal(value).substr(1));
  }
  return content;
}

}  // namespace walwitness::postgres
