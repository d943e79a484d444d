#include "postgres_module/subscription.h"

#include <utility>

#include "postgres_module/commit_wait.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"
#include "postgres_module/table_synchronization.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// XLogData ('w') is followed by two LSNs and a time, and then by the logical message's type.
constexpr int kMessageTypeOffset = 25;

const WalReceiverFunctionsType* next_functions = nullptr;
WalReceiverFunctionsType functions;
bool is_exit_callback_registered = false;

/// The module can refuse a deferred trigger's statement after the worker has set this position. On
/// PostgreSQL 18.0, the abort of a parallel apply worker would then advance its origin.
void reset_origin_lsn(int /*exit_code*/, Datum /*argument*/) {
  replorigin_session_origin_lsn = InvalidXLogRecPtr;
}

/// A deposed primary skips changes to rows that only its successor has, and writes no WAL for them.
/// The exit leaves the publisher's slot to the successor; an error could disable the subscription.
void require_worker_term() {
  if (!is_session_covered()) return;
  TermRequest request = send_term_request();
  if (!wait_for_term_response(request, settings.confirmation_timeout_ms)) {
    ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
            errmsg("terminating logical replication worker because witness %s has not confirmed "
                   "that this server is still the primary within "
                   "walwitness.confirmation_timeout (%d ms)",
                   SyncRepStandbyNames, settings.confirmation_timeout_ms));
  }
  // The worker's loop may have missed a wakeup.
  SetLatch(MyLatch);
}

/// A worker sends only its position.
void send_message(WalReceiverConn* connection, const char* body, int body_bytes) {
  require_worker_term();
  (next_functions->walrcv_send)(connection, body, body_bytes);
}

/// A table synchronization drops its slot with such a command.
WalRcvExecResult* run_command(WalReceiverConn* connection, const char* command, int column_count,
                              const Oid* column_types) {
  require_worker_term();
  return (next_functions->walrcv_exec)(connection, command, column_count, column_types);
}

bool start_streaming(WalReceiverConn* connection, const WalRcvStreamOptions* options) {
  drop_finished_synchronization_slots(connection);
  return (next_functions->walrcv_startstreaming)(connection, options);
}

void end_streaming(WalReceiverConn* connection, TimeLineID* next_timeline) {
  (next_functions->walrcv_endstreaming)(connection, next_timeline);
  commit_finished_synchronization();
}

bool is_second_phase_message(const char* body, int body_bytes) {
  if (body_bytes <= kMessageTypeOffset || body[0] != 'w') return false;
  return body[kMessageTypeOffset] == LOGICAL_REP_MSG_COMMIT_PREPARED ||
         body[kMessageTypeOffset] == LOGICAL_REP_MSG_ROLLBACK_PREPARED;
}

int receive_message(WalReceiverConn* connection, char** body, pgsocket* socket) {
  // The worker starts no transaction for the rollback of one that it has not prepared.
  end_protected_commit();
  const int body_bytes = (next_functions->walrcv_receive)(connection, body, socket);
  if (is_second_phase_message(*body, body_bytes) && is_session_covered()) {
    // The worker can reapply the subscription's value before it commits, with a lower priority.
    SetConfigOption("synchronous_commit", "on", PGC_SUSET, PGC_S_SESSION);
    begin_protected_commit();
  }
  return body_bytes;
}

}  // namespace

void protect_subscription_worker() {
  if (MyBackendType != B_BG_WORKER) return;
  // Callbacks run in reverse order, so this precedes the server's abort of the open transaction.
  if (!std::exchange(is_exit_callback_registered, true)) before_shmem_exit(reset_origin_lsn, 0);
  if (IsLogicalWorker() && next_functions == nullptr && WalReceiverFunctions != nullptr) {
    next_functions = WalReceiverFunctions;
    functions = *next_functions;
    functions.walrcv_receive = receive_message;
    functions.walrcv_send = send_message;
    functions.walrcv_exec = run_command;
    functions.walrcv_startstreaming = start_streaming;
    functions.walrcv_endstreaming = end_streaming;
    WalReceiverFunctions = &functions;
    // The worker has not acquired the publisher's slot yet.
    require_worker_term();
  }
  // The workers of replication extensions have an origin too.
  if (is_session_covered() &&
      (IsLogicalWorker() || replorigin_session_origin != InvalidRepOriginId)) {
    require_protection();
  }
}

}  // namespace walwitness::postgres_module
