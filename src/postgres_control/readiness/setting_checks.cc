#include "postgres_control/readiness/setting_checks.h"

#include <algorithm>

#include "postgres/cluster_metadata.h"
#include "postgres/primary_settings.h"
#include "postgres_control/readiness/slot_copies.h"

namespace walwitness::postgres {
namespace {

constexpr std::string_view kSettingsQueryFormat = R"(
SELECT name, coalesce(reset_val, setting) FROM pg_catalog.pg_settings
UNION ALL SELECT 'commit_overrides', ({})::text
UNION ALL SELECT 'preload_overrides', count(*)::text
  FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS entry
  WHERE entry ~* '^session_preload_libraries=(?!.*walwitness)'
    AND current_setting('shared_preload_libraries') !~ 'walwitness'
UNION ALL SELECT 'tablespace_count', count(*)::text FROM pg_catalog.pg_ls_dir('pg_tblspc')
UNION ALL SELECT 'command_line_settings', string_agg(name, ', ') FROM pg_catalog.pg_settings
  WHERE source = 'command line'
    AND name IN ('synchronous_standby_names', 'primary_conninfo', 'primary_slot_name')
UNION ALL {})";

struct RequiredValue {
  std::string_view name;
  std::string_view value;
  std::string_view consequence;
  bool needs_restart = false;
};

constexpr std::string_view kTargetConsequence = "a standby stops before the end of the log";
constexpr RequiredValue kRequiredValues[] = {
    {"hot_standby", "on", "a standby cannot be probed or promoted", true},
    {"allow_alter_system", "on", "the node cannot be fenced or repointed"},
    {"recovery_target_timeline", "latest", "a standby does not follow a failover", true},
    {"recovery_target", "", kTargetConsequence, true},
    {"recovery_target_lsn", "", kTargetConsequence, true},
    {"recovery_target_name", "", kTargetConsequence, true},
    {"recovery_target_time", "", kTargetConsequence, true},
    {"recovery_target_xid", "", kTargetConsequence, true},
    {"recovery_min_apply_delay", "0", "a standby cannot be promoted in time"},
    {"restore_command", "", "a standby can replay log that the witness never acknowledged"},
    {"idle_replication_slot_timeout", "0", "the primary can drop the WAL that standbys need"},
    {"walwitness.enforce", "on", "a canceled commit succeeds with one durable copy"},
};

/// The witness's two connections, and a base backup's two.
constexpr uint64_t kMinWalSenderCount = 4;
/// The slots of the term, the handover, the retention and a base backup.
constexpr uint64_t kMinSlotCount = 4;

std::string get_value(const NodeSettings& settings, std::string_view name) {
  const auto entry = settings.find(std::string(name));
  return entry == settings.end() ? "" : entry->second;
}

uint64_t get_number(const NodeSettings& settings, std::string_view name) {
  return parse_unsigned(name, get_value(settings, name)).value_or(0);
}

std::string describe_fix(std::string_view name, std::string_view value, bool needs_restart) {
  return fmt::format("run ALTER SYSTEM SET {} = '{}' and {}", name, value,
                     needs_restart ? "restart" : "SELECT pg_reload_conf()");
}

/// The checks that a witness repeats for its primary.
std::vector<std::string> list_commit_problems(const NodeSettings& settings) {
  const PrimarySettings primary{.server_version_number = get_number(settings, "server_version_num"),
                                .synchronous_commit = get_value(settings, "synchronous_commit"),
                                .fsync = get_value(settings, "fsync"),
                                .full_page_writes = get_value(settings, "full_page_writes"),
                                .commit_override_count = get_number(settings, "commit_overrides")};
  return list_durability_problems(primary);
}

void add_warnings(const NodeSettings& settings, SettingFindings& findings) {
  if (get_value(settings, "wal_log_hints") != "on" &&
      get_value(settings, "data_checksums") != "on") {
    findings.warnings.push_back(
        "wal_log_hints=off without data checksums: a former primary needs a full base backup to "
        "rejoin; " +
        describe_fix("wal_log_hints", "on", true));
  }
  if (const std::string size = get_value(settings, "max_slot_wal_keep_size"); size != "-1") {
    findings.warnings.push_back(
        fmt::format("max_slot_wal_keep_size={}MB: lagging standbys can need a resync after the "
                    "loss of the witness; {}",
                    size, describe_fix("max_slot_wal_keep_size", "-1", false)));
  }
}

}  // namespace

std::string get_node_settings_query() {
  return fmt::format(kSettingsQueryFormat, kCommitOverrideQuery, get_slot_copy_query());
}

NodeSettings parse_node_settings(const PqResult& result) {
  NodeSettings settings;
  for (size_t row_index = 0; row_index < result.rows.size(); ++row_index) {
    settings[result.get_text(row_index, 0)] = result.get_text(row_index, 1);
  }
  return settings;
}

SettingFindings check_settings(const NodeSettings& settings) {
  SettingFindings findings{.problems = list_commit_problems(settings)};
  for (const Status& status : {check_major_version(get_value(settings, "server_version")),
                               check_module_version(get_value(settings, "walwitness.version"))}) {
    if (!status) findings.problems.push_back(status.error().message);
  }
  for (const RequiredValue& required : kRequiredValues) {
    const auto entry = settings.find(std::string(required.name));
    if (entry == settings.end() || entry->second == required.value) continue;
    // A command can contain a secret.
    const std::string state = required.value.empty() ? " is set" : "=" + entry->second;
    findings.problems.push_back(
        fmt::format("{}{}: {}; {}", required.name, state, required.consequence,
                    describe_fix(required.name, required.value, required.needs_restart)));
  }
  if (get_number(settings, "preload_overrides") > 0) {
    findings.problems.emplace_back(
        "a role or a database overrides session_preload_libraries, so its sessions lack the "
        "module; add walwitness to each such entry of pg_db_role_setting");
  }
  for (const auto& [name, minimum] : {std::pair{"max_wal_senders", kMinWalSenderCount},
                                      std::pair{"max_replication_slots", kMinSlotCount}}) {
    if (get_number(settings, name) >= minimum) continue;
    findings.problems.push_back(fmt::format("{}={} is below {}; {}", name,
                                            get_value(settings, name), minimum,
                                            describe_fix(name, "10", true)));
  }
  if (const std::string names = get_value(settings, "command_line_settings"); !names.empty()) {
    findings.problems.push_back(fmt::format(
        "the server's command line sets {}, which ALTER SYSTEM cannot override; move that to "
        "postgresql.conf and restart",
        names));
  }
  add_warnings(settings, findings);
  if (get_value(settings, "walwitness.covers_replication") == "off") {
    findings.restart_reason = kSessionPreloadReason;
    if (get_number(settings, "tablespace_count") > 0) {
      findings.restart_problem = fmt::format(
          "its replay can lose changes of a tablespace whose volume is missing, because {}",
          kSessionPreloadReason);
    }
  }
  return findings;
}

}  // namespace walwitness::postgres
