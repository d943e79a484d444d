#include "postgres_module/term.h"

#include "postgres/module_protocol.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {
namespace {

/// After this long without an exchange, a statement also tries to confirm the term through the log.
constexpr int kMarkerDelayMs = 100;
/// Limits the rate of exchanges with a witness whose term this server does not have.
constexpr long kMismatchDelayUs = 10'000;

struct SharedState {
  pg_atomic_uint64 request_count;
  /// The term was current after each request up to this index was made.
  pg_atomic_uint64 confirmed_request_index;
  /// When a session last received a confirmation. No guarantee depends on it.
  pg_atomic_uint64 confirmation_time;
  pg_atomic_uint32 witness_session_count;
  ConditionVariable request_condition;
  ConditionVariable confirmation_condition;
};

SharedState* shared_state = nullptr;

/// What the last confirmation covers in a client's session.
bool is_request_confirmed = false;
bool is_transaction_confirmed = false;
bool is_transaction_snapshot_confirmed = false;
MemoryContextCallback request_end_callback{.func = [](void*) { is_request_confirmed = false; }};

bool is_witness_session = false;
/// In the witness's session: the request count when the previous exchange returned.
uint64 reported_request_count = 0;

SharedState& get_shared_state() {
  if (shared_state != nullptr) return *shared_state;
  shared_state = attach_shared_memory<SharedState>("walwitness term v1", [](SharedState& state) {
    pg_atomic_init_u64(&state.request_count, 0);
    pg_atomic_init_u64(&state.confirmed_request_index, 0);
    pg_atomic_init_u64(&state.confirmation_time, 0);
    pg_atomic_init_u32(&state.witness_session_count, 0);
    ConditionVariableInit(&state.request_condition);
    ConditionVariableInit(&state.confirmation_condition);
  });
  return *shared_state;
}

void raise_timeout_error() {
  ereport(
      ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
      errmsg("witness %s has not confirmed that this server is still the primary within "
             "walwitness.confirmation_timeout (%d ms)",
             SyncRepStandbyNames, settings.confirmation_timeout_ms),
      errdetail("Another server may have been promoted, so this statement could see stale rows."),
      errhint("Reconnect, or check the stream with \"walwitness status\". To accept stale rows, "
              "set walwitness.confirm_reads to off."));
}

void unregister_witness_session(int /*exit_code*/, Datum /*argument*/) {
  pg_atomic_sub_fetch_u32(&shared_state->witness_session_count, 1);
}

void register_witness_session(SharedState& state) {
  if (!has_rolreplication(GetSessionUserId())) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("only a role with the REPLICATION attribute may set %s",
                   postgres::kTermExchangeSetting));
  }
  // The session can run one statement for each statement of a client, and an idle one is slow.
  constexpr const char* kSessionSettings[][2] = {{"log_statement", "none"},
                                                 {"log_duration", "off"},
                                                 {"log_min_duration_statement", "-1"},
                                                 {"log_min_duration_sample", "-1"},
                                                 {"log_transaction_sample_rate", "0"}};
  for (const auto& [name, value] : kSessionSettings) {
    SetConfigOption(name, value, PGC_SUSET, PGC_S_SESSION);
  }
  before_shmem_exit(unregister_witness_session, 0);
  pg_atomic_add_fetch_u32(&state.witness_session_count, 1);
  is_witness_session = true;
}

/// A seal changes the setting, which each process reloads in its own time, and drops the slot.
bool has_term(const char* witness_name) {
  return witness_name != nullptr && is_configured_witness(witness_name) &&
         SearchNamedReplicationSlot(witness_name, /*need_lock=*/true) != nullptr;
}

void wait_for_request(SharedState& state) {
  const TimestampTz start_time = GetCurrentTimestamp();
  ConditionVariablePrepareToSleep(&state.request_condition);
  while (pg_atomic_read_u64(&state.request_count) <=
         pg_atomic_read_u64(&state.confirmed_request_index)) {
    const long remaining_ms = postgres::kMaxTermExchangeMs -
                              TimestampDifferenceMilliseconds(start_time, GetCurrentTimestamp());
    if (remaining_ms <= 0) break;
    ConditionVariableTimedSleep(&state.request_condition, remaining_ms, PG_WAIT_EXTENSION);
  }
  ConditionVariableCancelSleep();
}

}  // namespace

TermRequest send_term_request() {
  SharedState& state = get_shared_state();
  const TermRequest request{.index = pg_atomic_add_fetch_u64(&state.request_count, 1)};
  ConditionVariableBroadcast(&state.request_condition);
  return request;
}

bool has_term_response(const TermRequest& request) {
  return pg_atomic_read_u64(&shared_state->confirmed_request_index) >= request.index ||
         (request.marker_lsn != InvalidXLogRecPtr && is_lsn_confirmed(request.marker_lsn));
}

/// The witness's session needs a free connection slot, which waiting clients can use up. The flush
/// of a new record is an equal proof that needs none, but costs a write on both disks.
bool wait_for_term_response(TermRequest& request, int timeout_ms) {
  SharedState& state = *shared_state;
  const TimestampTz start_time = GetCurrentTimestamp();
  ConditionVariablePrepareToSleep(&state.confirmation_condition);
  while (!has_term_response(request)) {
    const auto elapsed_ms = TimestampDifferenceMilliseconds(start_time, GetCurrentTimestamp());
    if (elapsed_ms > timeout_ms) break;
    const bool has_marker = request.marker_lsn != InvalidXLogRecPtr;
    if (!has_marker &&
        (elapsed_ms >= kMarkerDelayMs || pg_atomic_read_u32(&state.witness_session_count) == 0)) {
      request.marker_lsn = write_marker_record();
      continue;
    }
    ConditionVariableTimedSleep(&state.confirmation_condition,
                                has_marker ? kPollIntervalMs : kMarkerDelayMs, PG_WAIT_EXTENSION);
  }
  ConditionVariableCancelSleep();
  return has_term_response(request);
}

bool is_term_confirmed() {
  return is_request_confirmed || is_transaction_snapshot_confirmed;
}

void confirm_request() {
  if (is_request_confirmed) return;
  TermRequest request = send_term_request();
  if (!wait_for_term_response(request, settings.confirmation_timeout_ms)) raise_timeout_error();
  record_confirmation_time();
  is_request_confirmed = true;
  // The server resets MessageContext before it reads a client's next message.
  const bool has_client =
      (MyBackendType == B_BACKEND || am_db_walsender) && MessageContext != nullptr;
  MemoryContextRegisterResetCallback(has_client ? MessageContext : TopTransactionContext,
                                     &request_end_callback);
}

void require_current_term(bool is_silent_write) {
  if (is_transaction_snapshot_confirmed || (is_silent_write && is_transaction_confirmed)) return;
  confirm_request();
  is_transaction_confirmed = true;
  is_transaction_snapshot_confirmed = IsolationUsesXactSnapshot() && FirstSnapshotSet;
}

bool has_recent_confirmation() {
  const auto time =
      static_cast<TimestampTz>(pg_atomic_read_u64(&get_shared_state().confirmation_time));
  return !TimestampDifferenceExceeds(time, GetCurrentTimestamp(), settings.deferral_window_ms);
}

void record_confirmation_time() {
  pg_atomic_write_u64(&shared_state->confirmation_time, static_cast<uint64>(GetCurrentTimestamp()));
}

void reset_transaction_term() {
  is_transaction_confirmed = false;
  is_transaction_snapshot_confirmed = false;
}

bool is_term_exchange(const Node* statement) {
  if (!IsA(statement, VariableSetStmt)) return false;
  const char* name = reinterpret_cast<const VariableSetStmt*>(statement)->name;
  return name != nullptr && strcmp(name, postgres::kTermExchangeSetting) == 0;
}

void run_term_exchange(Node* statement) {
  SharedState& state = get_shared_state();
  if (!is_witness_session) register_witness_session(state);
  if (!has_term(ExtractSetVariableArgs(reinterpret_cast<VariableSetStmt*>(statement)))) {
    reported_request_count = 0;
    return pg_usleep(kMismatchDelayUs);
  }
  raise_atomic_value(&state.confirmed_request_index, reported_request_count);
  ConditionVariableBroadcast(&state.confirmation_condition);
  wait_for_request(state);
  reported_request_count = pg_atomic_read_u64(&state.request_count);
}

}  // namespace walwitness::postgres_module
