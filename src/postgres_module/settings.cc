#include "postgres_module/settings.h"

#include <climits>

#include "postgres/module_protocol.h"
#include "postgres_module/coverage.h"
#include "postgres_module/server_headers.h"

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

bool has_unverified_log_source = false;

// NOLINTNEXTLINE(readability-non-const-parameter): the server defines the signature.
bool check_unverified_log(bool* /*value*/, void** /*extra*/, GucSource source) {
  has_unverified_log_source |= source != PGC_S_DEFAULT;
  return true;
}

void define_unverified_log() {
  const bool has_placeholder = GetConfigOption(postgres::kUnverifiedLogSetting, /*missing_ok=*/true,
                                               /*restrict_privileged=*/false) != nullptr;
  DefineCustomBoolVariable(postgres::kUnverifiedLogSetting,
                           "Makes a standby refuse reads, because it can hold unconfirmed WAL.",
                           "Controllers set and clear it.", &settings.has_unverified_log,
                           Settings{}.has_unverified_log, PGC_SUSET, GUC_NOT_IN_SAMPLE,
                           check_unverified_log, nullptr, nullptr);
  // Until this definition, any user's connection option could replace the configured value. The
  // server has now refused that option, and would continue with the default.
  if (has_placeholder && !has_unverified_log_source && IsUnderPostmaster)
    ConfigReloadPending = true;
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
  DefineCustomEnumVariable("walwitness.enforce", "Requires the witness to confirm every commit.",
                           kDetachHint, &settings.enforce, kDefaults.enforce, kEnforcementOptions,
                           PGC_SIGHUP, 0, check_enforcement, nullptr, nullptr);
  DefineCustomBoolVariable(
      "walwitness.administrative", "Exempts this session from walwitness.enforce.",
      "Its commits can be acknowledged with one durable copy.", &settings.administrative,
      kDefaults.administrative, PGC_SUSET, GUC_DISALLOW_IN_FILE, nullptr, nullptr, nullptr);
  define_unverified_log();
  DefineCustomBoolVariable("walwitness.confirm_reads",
                           "Makes statements on a primary confirm its term with the witness.",
                           "Without it, a deposed primary can return stale rows.",
                           &settings.confirm_reads, kDefaults.confirm_reads, PGC_USERSET, 0,
                           nullptr, nullptr, nullptr);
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
  static char* restore_command = nullptr;
  DefineCustomStringVariable("walwitness.restore_command",
                             "Sets the shell command with which controllers read the archive.",
                             "It has the syntax of restore_command, but no recovery uses it.",
                             &restore_command, "", PGC_SIGHUP, GUC_SUPERUSER_ONLY, nullptr, nullptr,
                             nullptr);
  MarkGUCPrefixReserved("walwitness");
}

}  // namespace walwitness::postgres_module
