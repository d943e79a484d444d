#pragma once

#include <string>
#include <vector>

#include "postgres/pq_connection.h"
#include "protocol/readiness_messages.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {

/// The state of a primary on which the promises depend.
struct PrimarySettings {
  uint64_t server_version_number = 0;
  std::string synchronous_standby_names;
  std::string synchronous_commit;
  std::string fsync;
  std::string full_page_writes;
  /// walwitness.enforce. Empty if the walwitness module is not loaded.
  std::string module_enforce;
  /// Replication connections whose application_name is the witness's. Omits those that are known to
  /// be idle: a handshake that the witness abandoned in a network outage can stay open for hours.
  /// Also counts the clients that use another listed name, but not the witness's role and slot.
  uint64_t witness_connection_count = 0;
  /// Roles and databases whose default for synchronous_commit does not wait for a flush.
  uint64_t commit_override_count = 0;
  /// The server has reloaded since the session began, so a new session can load other modules.
  bool is_session_outdated = false;
  /// The node is not in recovery, and has the slot of the witness's term, which a seal drops.
  bool has_term_slot = false;
  /// The postmaster's start time.
  Incarnation incarnation;
  Lsn flush_lsn;
  /// Logical slots and replication clients, if WAL senders lack the module.
  std::string uncovered_consumers;
  /// The PIDs of sessions and background workers that lack the module.
  std::string uncovered_processes;
  /// The server has loaded the module through shared_preload_libraries.
  bool is_module_shared = false;
  /// Empty without the module.
  std::string module_version;
};

/// Returns PrimarySettings::commit_override_count.
inline constexpr std::string_view kCommitOverrideQuery = R"(
    SELECT count(*) FROM pg_catalog.pg_db_role_setting, unnest(setconfig) AS entry
    WHERE entry ~* '^synchronous_commit=(?!(on|true|yes|1|remote_write)$)')";

/// The PendingRestart::reason of a node that has the module only in session_preload_libraries.
inline constexpr std::string_view kSessionPreloadReason =
    "only its sessions load the module; restart it once 'walwitness postgres attach' has added "
    "that to shared_preload_libraries";

/// Returns a node's incarnation.
inline constexpr std::string_view kIncarnationExpression =
    "(extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint";

/// `version` is a value of server_version.
Status check_major_version(std::string_view version);
/// `version` is the value of walwitness.version, or empty.
Status check_module_version(std::string_view version);

/// Needs no privileges. Its parameter is the witness's application_name.
std::string get_settings_query();
Result<PrimarySettings> parse_settings(const PqResult& result);

/// The same for only what is_term_current needs, without parameters, which a replication connection
/// does not accept.
std::string get_term_query(const std::string& witness_name);
Result<PrimarySettings> parse_term_settings(const PqResult& result);

/// Returns true if `settings` are those of the primary of `configuration`, and it is not sealed.
bool is_term_current(const PrimarySettings& settings, const Configuration& configuration);

/// Returns the term if `names`, a value of synchronous_standby_names, lists only its witnesses.
/// Returns 0 otherwise.
Term parse_synchronous_term(const std::string& names);

/// Returns true if the primary can acknowledge a commit that no witness has. The name of another
/// term is no such case, because a seal sets it.
bool is_asynchronous(const PrimarySettings& settings, bool is_module_required);

/// Returns the part of list_setting_problems that also applies to a standby.
std::vector<std::string> list_durability_problems(const PrimarySettings& settings);
/// Returns each way in which `settings` void a promise, with its remedy.
std::vector<std::string> list_setting_problems(const PrimarySettings& settings,
                                               const Configuration& configuration,
                                               const std::string& witness_name);
PendingRestart find_pending_restart(PrimarySettings settings, const Configuration& configuration,
                                    const std::string& witness_name);

}  // namespace walwitness::postgres
