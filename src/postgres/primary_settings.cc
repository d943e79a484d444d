#include "postgres/primary_settings.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "postgres/cluster_metadata.h"
#include "postgres/module_protocol.h"
#include "postgres/naming.h"
#include "postgres/witness_list.h"

namespace walwitness::postgres {
namespace {

constexpr uint64_t kMinMajorVersion = 15;
constexpr uint64_t kMaxMajorVersion = 18;
/// Earlier minor versions can skip the synchronous wait just after a server start.
constexpr auto kMinVersionNumbers = std::to_array<uint64_t>({150013, 160009, 170005});
constexpr uint64_t kMinorVersionRange = 10000;
constexpr std::string_view kSharedPreloadFix =
    "add walwitness to shared_preload_libraries and restart";

}  // namespace

Status check_major_version(std::string_view version) {
  const uint64_t major_version =
      parse_unsigned("", version.substr(0, version.find_first_not_of("0123456789"))).value_or(0);
  if (major_version >= kMinMajorVersion && major_version <= kMaxMajorVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the node has server_version={}; PostgreSQL {} to {} are supported", version,
                    kMinMajorVersion, kMaxMajorVersion);
}

Status check_module_version(std::string_view version) {
  if (!version.starts_with("0.1.") && !version.starts_with("0.2.")) return {};
  return make_error(ErrorCode::kUnsupportedVersion,
                    "the walwitness module has version {}, which cannot run beside this release; "
                    "install that of 0.3.0 or later, and restart the server",
                    version);
}

// pg_stat_replication joins an earlier snapshot of the sessions. On PostgreSQL 18, a WAL sender
// that was authenticating then has no usesysid, and does not show its application_name yet.
// An idle sender is no consumer: Patroni, for one, logs in only to ask for the timeline.
std::string get_settings_query() {
  constexpr std::string_view kFormat = R"(
    SELECT current_setting('server_version_num'), current_setting('synchronous_standby_names'),
      current_setting('synchronous_commit'), current_setting('fsync'),
      current_setting('full_page_writes'),
      CASE WHEN current_setting('walwitness.version', true) <> ''
        THEN current_setting('walwitness.enforce', true) END,
      (SELECT count(*) FROM pg_stat_replication AS sender WHERE lower(application_name) = $1
         AND NOT EXISTS (SELECT FROM pg_stat_get_activity(sender.pid) WHERE state = 'idle')) +
      (SELECT count(*) FROM pg_stat_replication AS sender
         JOIN pg_stat_get_activity(NULL) AS activity USING (pid), lower(sender.application_name) AS name
       WHERE name <> $1 AND name ~ '^walwitness_[0-9]' AND name = ANY (regexp_split_to_array(
           lower(current_setting('synchronous_standby_names')), '[^a-z0-9_]+'))
         AND (usename <> session_user OR (activity.state = 'active'
           AND starts_with(query, 'START_REPLICATION') AND strpos(query, ' SLOT ' || name || ' ') = 0))),
      ({}),
      (SELECT backend_start < pg_conf_load_time() FROM pg_stat_get_activity(pg_backend_pid())),
      EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1) AND NOT pg_is_in_recovery(),
      {}, pg_current_wal_flush_lsn(),
      (SELECT left(string_agg(DISTINCT name, ', '), 200) FROM (
         SELECT format('slot %I', slot_name) FROM pg_replication_slots WHERE slot_type = 'logical'
         UNION ALL SELECT format('replication client %L', application_name) FROM pg_stat_replication
           WHERE usesysid IS NOT NULL AND NOT starts_with(application_name, '{}')
             AND application_name <> '{}' AND (pid::text = ANY (string_to_array(
               current_setting('walwitness.active_senders', true), ' '))) IS NOT FALSE) AS consumer(name)
       WHERE current_setting('walwitness.covers_replication', true) IS DISTINCT FROM 'on'),
      current_setting('walwitness.uncovered_processes', true),
      current_setting('walwitness.covers_replication', true),
      current_setting('walwitness.version', true))";
  return fmt::format(kFormat, kCommitOverrideQuery, kIncarnationExpression, kNamePrefix,
                     kBaseBackupApplicationName);
}

Result<PrimarySettings> parse_settings(const PqResult& result) {
  PrimarySettings settings{.synchronous_standby_names = result.get_text(0, 1),
                           .synchronous_commit = result.get_text(0, 2),
                           .fsync = result.get_text(0, 3),
                           .full_page_writes = result.get_text(0, 4),
                           .module_enforce = result.get_text(0, 5),
                           .is_session_outdated = result.get_text(0, 8) == "t",
                           .has_term_slot = result.get_text(0, 9) == "t",
                           .uncovered_consumers = result.get_text(0, 12),
                           .uncovered_processes = result.get_text(0, 13),
                           .is_module_shared = result.get_text(0, 14) == "on",
                           .module_version = result.get_text(0, 15)};
  ASSIGN_OR_RETURN(settings.incarnation.value,
                   parse_unsigned("incarnation", result.get_text(0, 10)));
  ASSIGN_OR_RETURN(settings.server_version_number,
                   parse_unsigned("server_version_num", result.get_text(0, 0)));
  ASSIGN_OR_RETURN(settings.witness_connection_count,
                   parse_unsigned("count", result.get_text(0, 6)));
  ASSIGN_OR_RETURN(settings.commit_override_count, parse_unsigned("count", result.get_text(0, 7)));
  ASSIGN_OR_RETURN(settings.flush_lsn, parse_lsn(result.get_text(0, 11)));
  return settings;
}

std::string get_term_query(const std::string& witness_name) {
  return fmt::format(R"(SELECT {}, current_setting('synchronous_standby_names'),
      EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{}') AND NOT pg_is_in_recovery())",
                     kIncarnationExpression, witness_name);
}

Result<PrimarySettings> parse_term_settings(const PqResult& result) {
  PrimarySettings settings{.synchronous_standby_names = result.get_text(0, 1),
                           .has_term_slot = result.get_text(0, 2) == "t"};
  ASSIGN_OR_RETURN(settings.incarnation.value,
                   parse_unsigned("incarnation", result.get_text(0, 0)));
  return settings;
}

bool is_term_current(const PrimarySettings& settings, const Configuration& configuration) {
  // A restarted primary can have a disk from before its seal.
  return settings.incarnation == configuration.primary.incarnation && settings.has_term_slot &&
         parse_synchronous_term(settings.synchronous_standby_names) == configuration.term;
}

Term parse_synchronous_term(const std::string& names) {
  return parse_witness_list(names).term;
}

bool is_asynchronous(const PrimarySettings& settings, bool is_module_required) {
  const bool may_skip_wait = is_module_required || settings.commit_override_count > 0 ||
                             settings.synchronous_commit == "off" ||
                             settings.synchronous_commit == "local";
  return parse_synchronous_term(settings.synchronous_standby_names) == Term{} ||
         settings.witness_connection_count > 1 ||
         (settings.module_enforce != "on" && may_skip_wait);
}

std::vector<std::string> list_durability_problems(const PrimarySettings& settings) {
  std::vector<std::string> problems;
  if (settings.synchronous_commit != "on" && settings.synchronous_commit != "remote_write") {
    problems.push_back(
        fmt::format("synchronous_commit is '{}'; set it to 'on'", settings.synchronous_commit));
  }
  if (settings.commit_override_count > 0) {
    problems.push_back(fmt::format(
        "{} entries of pg_db_role_setting override synchronous_commit; reset them with ALTER ROLE "
        "or ALTER DATABASE",
        settings.commit_override_count));
  }
  if (settings.fsync != "on") problems.emplace_back("fsync is 'off'; set it to 'on'");
  if (settings.full_page_writes != "on") {
    problems.emplace_back("full_page_writes is 'off'; set it to 'on'");
  }
  for (const uint64_t min_number : kMinVersionNumbers) {
    const uint64_t number = settings.server_version_number;
    if (number / kMinorVersionRange == min_number / kMinorVersionRange && number < min_number) {
      problems.push_back(
          fmt::format("server_version_num={} can skip the synchronous wait after a start; update "
                      "to {} or later",
                      number, min_number));
    }
  }
  return problems;
}

std::vector<std::string> list_setting_problems(const PrimarySettings& settings,
                                               const Configuration& configuration,
                                               const std::string& witness_name) {
  const bool require_module = get_setting(configuration, kRequireModuleSetting) != "off";
  std::vector<std::string> problems;
  // The primary can be a revision ahead or behind.
  const WitnessList list = parse_witness_list(settings.synchronous_standby_names);
  if (list.term != configuration.term || (list.revision <= configuration.revision &&
                                          std::ranges::count(list.names, witness_name) == 0)) {
    problems.push_back(fmt::format("synchronous_standby_names is '{}'; set it to '{}'",
                                   settings.synchronous_standby_names,
                                   format_witness_list(make_witness_list(configuration, list))));
  }
  if (settings.witness_connection_count > 1) {
    problems.push_back(fmt::format(
        "another replication client has application_name={} and can release commits; disconnect it",
        list.revision == 0 ? witness_name : witness_name + ", or another listed name,"));
  }
  std::ranges::move(list_durability_problems(settings), std::back_inserter(problems));
  if (const Status status = check_module_version(settings.module_version); !status) {
    problems.push_back(status.error().message);
  }
  if (require_module && settings.module_enforce != "on") {
    problems.push_back(fmt::format("a canceled commit succeeds with one durable copy; {}",
                                   settings.module_enforce.empty()
                                       ? "load the walwitness module"
                                       : "set walwitness.enforce to 'on'"));
  }
  if (require_module && !settings.uncovered_processes.empty()) {
    problems.push_back(fmt::format(
        "sessions or workers without the module (PID {}) can commit with one durable copy; "
        "reconnect those clients, or {}",
        settings.uncovered_processes, kSharedPreloadFix));
  }
  if (require_module && settings.module_enforce == "on" && !settings.uncovered_consumers.empty()) {
    problems.push_back(fmt::format("{} can receive commits that a failover loses; {}",
                                   settings.uncovered_consumers, kSharedPreloadFix));
  }
  return problems;
}

PendingRestart find_pending_restart(PrimarySettings settings, const Configuration& configuration,
                                    const std::string& witness_name) {
  if (settings.module_enforce != "on") return {};
  const bool has_problems = !list_setting_problems(settings, configuration, witness_name).empty();
  settings.uncovered_consumers = settings.uncovered_processes = "";
  return {std::string(settings.is_module_shared ? "" : kSessionPreloadReason),
          has_problems && list_setting_problems(settings, configuration, witness_name).empty()};
}

}  // namespace walwitness::postgres
