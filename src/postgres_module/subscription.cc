#include "postgres_module/subscription.h"

#include "postgres_module/commit_wait.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

/// XLogData ('w') is followed by two LSNs and a time, and then by the logical message's type.
constexpr int kMessageTypeOffset = 25;

walrcv_receive_fn next_receive = nullptr;
WalReceiverFunctionsType functions;

bool is_second_phase_message(const char* body, int body_bytes) {
  if (body_bytes <= kMessageTypeOffset || body[0] != 'w') return false;
  return body[kMessageTypeOffset] == LOGICAL_REP_MSG_COMMIT_PREPARED ||
         body[kMessageTypeOffset] == LOGICAL_REP_MSG_ROLLBACK_PREPARED;
}

int receive_message(WalReceiverConn* connection, char** body, pgsocket* socket) {
  // The worker starts no transaction for the rollback of one that it has not prepared.
  end_protected_commit();
  const int body_bytes = next_receive(connection, body, socket);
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
  if (IsLogicalWorker() && next_receive == nullptr && WalReceiverFunctions != nullptr) {
    functions = *WalReceiverFunctions;
    next_receive = functions.walrcv_receive;
    functions.walrcv_receive = receive_message;
    WalReceiverFunctions = &functions;
  }
  // The workers of replication extensions have an origin too.
  if (is_session_covered() &&
      (IsLogicalWorker() || replorigin_session_origin != InvalidRepOriginId)) {
    require_protection();
  }
}

}  // namespace walwitness::postgres_module
