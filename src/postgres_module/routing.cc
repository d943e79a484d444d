#include "postgres_module/routing.h"

#include <utility>

#include "postgres/module_protocol.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// Below 2 s, the lowest connect_timeout of libpq before version 17.
constexpr int kProbeTimeoutMs = 1000;
constexpr char kReadOnlyStatus[] = "default_transaction_read_only\0on";
constexpr char kReadWriteStatus[] = "default_transaction_read_only\0off";

const PQcommMethods* next_methods = nullptr;
PQcommMethods methods;

TermRequest probe;
bool is_reported_read_only = false;
/// Without confirm_reads, only a client that asks waits for the probe. Patroni does before it
/// rewinds another node to this one.
bool is_probe_deferred = false;
bool has_started_session = false;
/// Whether the last status that the client has is a false one that followed its login.
bool has_late_status = false;

bool needs_probe() {
  return is_session_covered() && (settings.confirm_reads || !am_walsender) &&
         !RecoveryInProgress() && !postgres::is_internal_connection(application_name);
}

bool has_probe_failed() {
  probe = send_term_request();
  return !wait_for_term_response(probe, kProbeTimeoutMs);
}

bool is_still_unconfirmed() {
  return is_session_covered() && !has_term_response(probe);
}

int put_message(char type, const char* body, size_t body_bytes) {
  const bool is_session_starting = MessageContext == nullptr;
  if (type == 'S' && is_session_starting && !DefaultXactReadOnly &&
      strcmp(body, kReadWriteStatus) == 0 && needs_probe() &&
      (!settings.confirm_reads || has_probe_failed())) {
    is_reported_read_only = true;
    is_probe_deferred = !settings.confirm_reads;
    // A pooler would repeat a false status to all later clients. Without any status, a client runs
    // SHOW transaction_read_only, which passes no hook on a replication connection.
    if (!am_walsender) return 0;
    return next_methods->putmessage('S', kReadOnlyStatus, sizeof(kReadOnlyStatus));
  }
  const bool is_statement_end = type == 'Z' && std::exchange(has_started_session, true);
  if (type != 'Z' || !is_reported_read_only)
    return next_methods->putmessage(type, body, body_bytes);
  is_reported_read_only = is_probe_deferred ? !is_statement_end : is_still_unconfirmed();
  // A pooler that tracks the status would apply it to a client, so the first statement ends it.
  if ((std::exchange(has_late_status, false) || !is_reported_read_only) && !DefaultXactReadOnly) {
    next_methods->putmessage('S', kReadWriteStatus, sizeof(kReadWriteStatus));
  }
  const int status = next_methods->putmessage(type, body, body_bytes);
  // Some drivers never run SHOW. They read this together with the end of the login, and a pooler
  // no longer stores it for later clients.
  has_late_status =
      is_reported_read_only && !is_statement_end && !is_probe_deferred && !am_walsender;
  if (!has_late_status) return status;
  return next_methods->putmessage('S', kReadOnlyStatus, sizeof(kReadOnlyStatus));
}

}  // namespace

void install_routing_hooks() {
  next_methods = PqCommMethods;
  methods = *next_methods;
  methods.putmessage = put_message;
  PqCommMethods = &methods;
}

bool must_show_read_only(const Node* statement) {
  if (!is_reported_read_only || !IsA(statement, VariableShowStmt) ||
      strcmp(reinterpret_cast<const VariableShowStmt*>(statement)->name, "transaction_read_only") !=
          0) {
    return false;
  }
  return std::exchange(is_probe_deferred, false) ? has_probe_failed() : is_still_unconfirmed();
}

}  // namespace walwitness::postgres_module
