#include "postgres_module/term.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/polling.h"
#include "postgres_module/roles.h"
#include "postgres_module/settings.h"
#include "postgres_module/term_state.h"
#include "postgres_module/wakeup.h"

namespace walwitness::postgres_module {
namespace {

/// After this long without an exchange, a statement also tries to confirm the term through the log.
constexpr int kMarkerDelayMs = 100;

/// What the last confirmation covers in a client's session.
bool is_request_confirmed = false;
bool is_transaction_confirmed = false;
bool is_transaction_snapshot_confirmed = false;
/// The request that was sent since the client's current message arrived, if its index is not 0.
TermRequest message_request;
bool is_callback_registered = false;
MemoryContextCallback request_end_callback{.func = [](void*) {
  is_callback_registered = false;
  reset_request_term();
}};
PollingWait response_wait;
/// A request that followed the login, while that is unconfirmed. Otherwise its index is 0.
TermRequest login_request;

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

}  // namespace

TermRequest send_term_request() {
  TermState& state = get_term_state();
  const TermRequest request{.index = pg_atomic_add_fetch_u64(&state.request_count, 1)};
  ConditionVariableBroadcast(&state.request_condition);
  return request;
}

bool has_term_response(const TermRequest& request) {
  return pg_atomic_read_u64(&get_term_state().confirmed_request_index) >= request.index ||
         (request.marker_lsn != InvalidXLogRecPtr && is_lsn_confirmed(request.marker_lsn));
}

/// The witness's session needs a free connection slot, which waiting clients can use up. The flush
/// of a new record is an equal proof that needs none, but costs a write on both disks.
bool wait_for_term_response(TermRequest& request, int timeout_ms) {
  TermState& state = get_term_state();
  const TimestampTz start_time = GetCurrentTimestamp();
  while (!has_term_response(request)) {
    const auto elapsed_ms = TimestampDifferenceMilliseconds(start_time, GetCurrentTimestamp());
    if (elapsed_ms > timeout_ms) break;
    const bool has_marker = request.marker_lsn != InvalidXLogRecPtr;
    if (!has_marker &&
        (elapsed_ms >= kMarkerDelayMs || pg_atomic_read_u32(&state.witness_session_count) == 0)) {
      request.marker_lsn = write_marker_record();
      continue;
    }
    sleep_until_confirmed(request.index, has_marker ? kPollIntervalMs : kMarkerDelayMs);
  }
  return has_term_response(request);
}

void start_login_confirmation() {
  if (IsInitProcessingMode() && (MyBackendType == B_BACKEND || am_db_walsender) &&
      is_session_covered() && !is_superuser_login() && !RecoveryInProgress()) {
    login_request = send_term_request();
  }
}

bool must_confirm_reads() {
  return settings.confirm_reads || (settings.confirms_logins && !has_term_response(login_request));
}

bool is_term_confirmed() {
  return is_request_confirmed || is_transaction_snapshot_confirmed;
}

void start_confirmation() {
  if (message_request.index != 0) return;
  message_request = send_term_request();
  if (is_callback_registered) return;
  is_callback_registered = true;
  // The server resets MessageContext before it reads a client's next message.
  const bool has_client =
      (MyBackendType == B_BACKEND || am_db_walsender) && MessageContext != nullptr;
  MemoryContextRegisterResetCallback(has_client ? MessageContext : TopTransactionContext,
                                     &request_end_callback);
}

TermRequest get_message_request() {
  return message_request;
}

void confirm_request(TermRequest earlier_request) {
  if (is_request_confirmed) return;
  const bool is_current_message = message_request.index != 0;
  TermRequest request = is_current_message ? message_request : earlier_request;
  if (request.index == 0) request = send_term_request();
  bool has_response = true;
  response_wait.wait_until(
      [&] { return has_term_response(request); },
      [&] { has_response = wait_for_term_response(request, settings.confirmation_timeout_ms); });
  if (!has_response) raise_timeout_error();
  record_confirmation_time();
  login_request = {};
  is_request_confirmed = is_current_message;
  is_transaction_confirmed |= IsTransactionState();
}

bool has_confirmed_transaction() {
  return is_transaction_confirmed;
}

void require_current_term() {
  if (is_transaction_snapshot_confirmed) return;
  start_confirmation();
  confirm_request();
  is_transaction_confirmed = true;
  is_transaction_snapshot_confirmed = IsolationUsesXactSnapshot() && FirstSnapshotSet;
}

bool has_recent_confirmation() {
  const auto time =
      static_cast<TimestampTz>(pg_atomic_read_u64(&get_term_state().confirmation_time));
  return !TimestampDifferenceExceeds(time, GetCurrentTimestamp(), settings.deferral_window_ms);
}

void record_confirmation_time() {
  pg_atomic_write_u64(&get_term_state().confirmation_time,
                      static_cast<uint64>(GetCurrentTimestamp()));
}

void reset_request_term() {
  is_request_confirmed = false;
  message_request = {};
}

void reset_transaction_term() {
  is_transaction_confirmed = false;
  is_transaction_snapshot_confirmed = false;
}

}  // namespace walwitness::postgres_module
