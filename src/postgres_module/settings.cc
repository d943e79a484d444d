#include "postgres_module/settings.h"

#include <climits>

#include "postgres/module_protocol.h"
#include "postgres_module/coverage.h"
#include "postgres_module/postmaster_activity.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/wal_range.h"

namespace walwitness::postgres_module {
namespace {

constexpr config_enum_entry kEnforcementOptions[] = {{"on", kOn, false},
                                                     {"allow_data_loss", kAllowDataLoss, false},
                                                     {"detached", kDetached, true},
                                                     {"off", kOff, true},
                                                     {}};

// NOLINTNEXTLINE(readability-non-const-parameter): the server defines the signature.
bool check_enforcement(int* value, void** /*extra*/, GucSource /*source*/) {
  if (*value != kOff) return true;
  GUC_check_errdetail("A failover would lose the commits that the witness lacks.");
  GUC_check_errhint("%s", kDetachHint);
  return false;
}

// NOLINTNEXTLINE(readability-non-const-parameter): the server defines the signature.
bool check_confirm_reads(bool* value, void** /*extra*/, GucSource source) {
  if (source <= PGC_S_ARGV) settings.confirms_logins = *value;
  return true;
}

bool has_assigned_value = false;

template <typename Value>
bool track_assignment(Value* /*value*/, void** /*extra*/, GucSource source) {
  has_assigned_value |= source != PGC_S_DEFAULT;
  return true;
}

/// Until the definition of `name`, any user's connection option can replace its configured value.
/// The server then refuses that option, and would continue with the default. `define` must pass
/// `track_assignment` as the check hook.
template <typename Definition>
void define_privileged_setting(const char* name, Definition define) {
  const bool has_placeholder =
      GetConfigOption(name, /*missing_ok=*/true, /*restrict_privileged=*/false) != nullptr;
  has_assigned_value = false;
  define(name);
  if (has_placeholder && !has_assigned_value && IsUnderPostmaster) ProcessConfigFile(PGC_SIGHUP);
}

}  // namespace

constinit Settings settings;

/// Autovacuum and the cleanup of temporary tables at exit acknowledge nothing to a client. A
/// parallel worker is covered by its leader.
bool is_session_covered() {
  return settings.enforce == kOn && !settings.administrative &&
         (MyBackendType == B_BACKEND || MyBackendType == B_BG_WORKER || am_db_walsender) &&
         !IsParallelWorker() && !proc_exit_inprogress;
}

void define_settings() {
  constexpr Settings kDefaults;
  DefineCustomStringVariable("walwitness.version", "Shows the version of the walwitness module.",
                             nullptr, &settings.version, WALWITNESS_VERSION, PGC_INTERNAL,
                             GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("walwitness.covers_replication",
                           "Shows whether WAL senders and background workers have the module.",
                           "They load only shared_preload_libraries.", &settings.covers_replication,
                           process_shared_preload_libraries_in_progress, PGC_INTERNAL,
                           GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr, nullptr);
  static char* uncovered_processes = nullptr;
  DefineCustomStringVariable(
      "walwitness.uncovered_processes",
      "Shows the PIDs of some sessions and background workers that lack the module.", nullptr,
      &uncovered_processes, "", PGC_INTERNAL,
      GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr,
      list_uncovered_processes);
  static char* outdated_processes = nullptr;
  DefineCustomStringVariable(
      "walwitness.outdated_processes",
      "Shows the PIDs of some sessions that have another copy of the module.", nullptr,
      &outdated_processes, "", PGC_INTERNAL,
      GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr,
      list_outdated_processes);
  static char* active_senders = nullptr;
  DefineCustomStringVariable(
      "walwitness.active_senders", "Shows the PIDs of the WAL senders that are not idle.", nullptr,
      &active_senders, "", PGC_INTERNAL, GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE,
      nullptr, nullptr, list_active_senders);
  static char* postmaster_activity = nullptr;
  DefineCustomStringVariable(
      "walwitness.postmaster_activity",
      "Shows whether the postmaster starts processes, and whether it sleeps.", nullptr,
      &postmaster_activity, "", PGC_INTERNAL,
      GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr,
      show_postmaster_activity);
  DefineCustomEnumVariable("walwitness.enforce", "Requires the witness to confirm every commit.",
                           kDetachHint, &settings.enforce, kDefaults.enforce, kEnforcementOptions,
                           PGC_SIGHUP, 0, check_enforcement, nullptr, nullptr);
  DefineCustomBoolVariable(
      "walwitness.administrative", "Exempts this session from walwitness.enforce.",
      "Its commits can be acknowledged with one durable copy.", &settings.administrative,
      kDefaults.administrative, PGC_SUSET, GUC_DISALLOW_IN_FILE, nullptr, nullptr, nullptr);
  define_privileged_setting(postgres::kUnverifiedLogSetting, [](const char* name) {
    DefineCustomBoolVariable(
        name, "Makes a standby refuse reads, because it can hold unconfirmed WAL.",
        "Controllers set and clear it.", &settings.has_unverified_log, /*bootValue=*/false,
        PGC_SUSET, GUC_NOT_IN_SAMPLE, track_assignment, nullptr, nullptr);
  });
  define_privileged_setting(postgres::kWitnessRoleSetting, [](const char* name) {
    DefineCustomStringVariable(name, "Sets the only role that may confirm commits as a witness.",
                               "An empty value admits every replication role.",
                               &settings.witness_role, "", PGC_SUSET,
                               GUC_IS_NAME | GUC_NOT_IN_SAMPLE, track_assignment, nullptr, nullptr);
  });
  DefineCustomBoolVariable("walwitness.confirm_reads",
                           "Makes statements on a primary confirm its term with the witness.",
                           "Without it, a deposed primary can return stale rows.",
                           &settings.confirm_reads, kDefaults.confirm_reads, PGC_USERSET, 0,
                           check_confirm_reads, nullptr, nullptr);
  DefineCustomIntVariable(
      "walwitness.confirmation_timeout",
      "Sets the maximum time to wait for the witness to confirm the term or the visible commits.",
      "The ordinary wait for synchronous replication has no timeout.",
      &settings.confirmation_timeout_ms, kDefaults.confirmation_timeout_ms, 1, INT_MAX, PGC_SUSET,
      GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "walwitness.deferral_window",
      "Sets how long after a confirmation an autocommit write may run before its own.",
      "Its commit then confirms the term. 0 confirms the term before every write.",
      &settings.deferral_window_ms, kDefaults.deferral_window_ms, 0, INT_MAX, PGC_SUSET,
      GUC_UNIT_MS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "walwitness.poll_duration",
      "Sets how many microseconds a process polls for a confirmation before it sleeps.",
      "It polls only while confirmations are that fast.", &settings.poll_duration_us,
      kDefaults.poll_duration_us, 0, 10'000, PGC_SUSET, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable(
      "walwitness.compress_wal", "Makes a standby ask its witness for compressed WAL.",
      "A change applies from the WAL receiver's next connection.", &settings.compresses_wal,
      kDefaults.compresses_wal, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  static char* restore_command = nullptr;
  DefineCustomStringVariable("walwitness.restore_command",
                             "Sets the shell command with which controllers read the archive.",
                             "It has the syntax of restore_command, but no recovery uses it.",
                             &restore_command, "", PGC_SIGHUP, GUC_SUPERUSER_ONLY, nullptr, nullptr,
                             nullptr);
  define_wal_range_setting();
  MarkGUCPrefixReserved("walwitness");
}

}  // namespace walwitness::postgres_module
