#include "postgres_module/sender.h"

#include "postgres/module_protocol.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/replay.h"
#include "postgres_module/roles.h"
#include "postgres_module/settings.h"
#include "postgres_module/shutdown.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// Keeps the timeouts of both ends from expiring while a message is held.
constexpr int kKeepaliveIntervalMs = 200;
/// XLogData ('w') is followed by its start LSN, the end of the log and a time; a keepalive ('k') by
/// the end of the log, a time and whether it requests a reply.
constexpr size_t kLsnOffset = 1;
constexpr size_t kWalHeaderBytes = 25;

const PQcommMethods* next_methods = nullptr;
PQcommMethods methods;
/// The position in the last keepalive that the server sent. A consumer may resume there.
XLogRecPtr keepalive_lsn = InvalidXLogRecPtr;
/// Whether the process is in COPY BOTH mode.
bool is_streaming = false;
/// The start of the last record whose decoded changes were sent.
XLogRecPtr decoded_record_lsn = InvalidXLogRecPtr;
/// The last check of the term, or index 0, and its time or that of the stream's start.
TermRequest term_request;
TimestampTz term_request_time = 0;

XLogRecPtr read_lsn(const char* body) {
  uint64 lsn = 0;
  memcpy(&lsn, body + kLsnOffset, sizeof(lsn));
  return pg_ntoh64(lsn);
}

bool has_logical_slot() {
  return MyReplicationSlot != nullptr && SlotIsLogical(MyReplicationSlot);
}

/// Until a witness is configured, a primary's standbys have no other source.
bool is_sender_held() {
  if (settings.enforce != kOn || settings.administrative) return false;
  return has_logical_slot() ||
         ((RecoveryInProgress() || is_witness_configured()) &&
          !postgres::is_internal_connection(application_name) &&
          strcmp(application_name, postgres::kBaseBackupApplicationName) != 0);
}

void load_settings() {
  if (!ConfigReloadPending) return;
  ConfigReloadPending = false;
  ProcessConfigFile(PGC_SIGHUP);
  SyncRepInitConfig();
}

/// Whether the client may have the log below `lsn`. A standby's log is confirmed as a whole,
/// whenever the standby may answer reads.
bool can_send(XLogRecPtr lsn) {
  if (!RecoveryInProgress()) return !is_sender_held() || is_lsn_confirmed(lsn);
  load_settings();
  wait_for_catch_up(/*may_wait=*/false);
  refresh_replay_state();
  // A promotion also ends the catch-up.
  return !is_sender_held() || (has_caught_up() && RecoveryInProgress());
}

void send_keepalive(bool is_reply_requested) {
  StringInfoData message;
  initStringInfo(&message);
  pq_sendbyte(&message, 'k');
  pq_sendint64(&message, keepalive_lsn);
  pq_sendint64(&message, static_cast<uint64>(GetCurrentTimestamp()));
  pq_sendbyte(&message, is_reply_requested ? 1 : 0);
  next_methods->putmessage_noblock('d', message.data, static_cast<size_t>(message.len));
  pfree(message.data);
}

/// Discards the client's messages until its CopyDone, which a client with a backlog sends late.
/// Like the server, gives up after `wal_sender_timeout` of silence.
void wait_for_copy_done() {
  StringInfoData message;
  initStringInfo(&message);
  TimestampTz receive_time = GetCurrentTimestamp();
  bool has_copy_done = false;
  while (next_methods->flush_if_writable() == 0 &&
         (!has_copy_done || next_methods->is_send_pending())) {
    unsigned char type = 0;
    pq_startmsgread();
    const int status = pq_getbyte_if_available(&type);
    if (status == EOF || (status == 1 && pq_getmessage(&message, PQ_SMALL_MESSAGE_LIMIT) != 0)) {
      return;
    }
    if (status == 1) {
      has_copy_done |= type != 'd';
      receive_time = GetCurrentTimestamp();
      continue;
    }
    pq_endmsgread();
    if (is_server_stopping() ||
        (wal_sender_timeout > 0 &&
         TimestampDifferenceExceeds(receive_time, GetCurrentTimestamp(), wal_sender_timeout))) {
      return;
    }
    WaitLatch(MyLatch, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kKeepaliveIntervalMs, PG_WAIT_EXTENSION);
    CHECK_FOR_INTERRUPTS();
  }
}

/// Ends the command as a success, since an error would disable a subscription that has
/// `disable_on_error`. So would a closed connection.
void end_stream() {
  ereport(LOG_SERVER_ONLY,
          errmsg("ending replication to \"%s\" because witness %s has not confirmed that this "
                 "server is still the primary within walwitness.confirmation_timeout (%d ms)",
                 application_name, SyncRepStandbyNames, settings.confirmation_timeout_ms));
  constexpr char kCommandTag[] = "START_REPLICATION";
  next_methods->putmessage_noblock('c', nullptr, 0);
  next_methods->putmessage_noblock('C', kCommandTag, sizeof(kCommandTag));
  next_methods->putmessage_noblock('Z', "I", 1);
  wait_for_copy_done();
  whereToSendOutput = DestNone;
  proc_exit(0);
}

/// Keepalives would keep the client of a deposed primary from looking for the successor. This
/// writes no marker record, which a shutdown forbids, but accepts the flush of any later record.
void check_term() {
  if (!is_streaming || !is_sender_held() || RecoveryInProgress()) return;
  // At the end of its stream, a table synchronization would commit a part of a transaction.
  if (MyWalSnd->sentPtr == decoded_record_lsn) return;
  const TimestampTz now = GetCurrentTimestamp();
  if (!TimestampDifferenceExceeds(term_request_time, now, settings.confirmation_timeout_ms)) return;
  // The witness has no session during a shutdown, which delivers all log to the clients.
  if (!has_term_response(term_request) && !is_server_stopping()) end_stream();
  term_request = send_term_request();
  term_request.marker_lsn = GetXLogInsertRecPtr() + 1;
  term_request_time = now;
}

/// Returns once `can_send(lsn)`. Ends the process if the client disconnects or the server shuts
/// down, and through `check_term`.
void wait_for_witness(XLogRecPtr lsn) {
  if (can_send(lsn)) return;
  TimestampTz check_time = GetCurrentTimestamp();
  // The server reads no reply meanwhile, and one is enough to reset wal_sender_timeout afterwards.
  bool is_reply_requested = true;
  while (!can_send(lsn)) {
    next_methods->flush_if_writable();
    wait_for_witness_progress();
    load_settings();
    const TimestampTz now = GetCurrentTimestamp();
    if (!TimestampDifferenceExceeds(check_time, now, kKeepaliveIntervalMs)) continue;
    check_time = now;
    // A shutdown waits for the WAL senders, and tells them so through a private variable.
    if (!pq_check_connection() || is_server_stopping()) {
      whereToSendOutput = DestNone;
      proc_exit(0);
    }
    check_term();
    if (is_streaming && !next_methods->is_send_pending()) {
      send_keepalive(is_reply_requested);
      is_reply_requested = false;
    }
  }
  // The server's loop may have missed a wakeup.
  SetLatch(MyLatch);
}

/// Splits the message at each confirmed position, which is the end of a record.
void send_physical_wal(const char* body, size_t body_bytes) {
  XLogRecPtr begin_lsn = read_lsn(body);
  const XLogRecPtr end_lsn = begin_lsn + (body_bytes - kWalHeaderBytes);
  StringInfoData part;
  initStringInfo(&part);
  for (const char* data = body + kWalHeaderBytes; begin_lsn < end_lsn;) {
    wait_for_witness(begin_lsn + 1);
    const XLogRecPtr part_end_lsn = can_send(end_lsn) ? end_lsn : Min(get_confirmed_lsn(), end_lsn);
    if (part_end_lsn <= begin_lsn) continue;
    resetStringInfo(&part);
    pq_sendbyte(&part, 'w');
    pq_sendint64(&part, begin_lsn);
    pq_sendint64(&part, part_end_lsn);
    pq_sendint64(&part, static_cast<uint64>(GetCurrentTimestamp()));
    appendBinaryStringInfo(&part, data, static_cast<int>(part_end_lsn - begin_lsn));
    next_methods->putmessage_noblock('d', part.data, static_cast<size_t>(part.len));
    data += part_end_lsn - begin_lsn;
    begin_lsn = part_end_lsn;
  }
  pfree(part.data);
}

void put_stream_message(char type, const char* body, size_t body_bytes) {
  // CopyDone ends the streaming.
  if (type == 'c') is_streaming = false;
  if (type == 'd' && is_sender_held()) {
    if (body[0] == 'k') {
      wait_for_witness(read_lsn(body));
      keepalive_lsn = read_lsn(body);
    } else if (has_logical_slot()) {
      // A change has its own LSN, not that of its commit. The record being decoded begins at
      // `sentPtr`, and the witness confirms only whole records.
      wait_for_witness(MyWalSnd->sentPtr + 1);
      decoded_record_lsn = MyWalSnd->sentPtr;
    } else {
      return send_physical_wal(body, body_bytes);
    }
  }
  next_methods->putmessage_noblock(type, body, body_bytes);
}

/// Such a client would get unconfirmed log, and the server ignores case when it releases commits.
void refuse_reserved_name() {
  if (settings.enforce != kOn || is_superuser_login() || is_witness_role(GetSessionUserId()) ||
      pg_strncasecmp(application_name, postgres::kNamePrefix.data(),
                     postgres::kNamePrefix.size()) != 0) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("application_name \"%s\" is reserved for role \"%s\"", application_name,
                 settings.witness_role));
}

int put_message(char type, const char* body, size_t body_bytes) {
  // CopyBothResponse starts the streaming.
  if (type == 'W') {
    refuse_reserved_name();
    term_request = {};
    term_request_time = GetCurrentTimestamp();
  }
  // CommandComplete or ErrorResponse follows it.
  if (type == 'W' || type == 'C' || type == 'E') is_streaming = type == 'W';
  // Only CREATE_REPLICATION_SLOT describes a result while it has a logical slot. The snapshot has
  // every commit below the slot's first position.
  if (type == 'T' && has_logical_slot()) {
    wait_for_witness(MyReplicationSlot->data.confirmed_flush);
  }
  return next_methods->putmessage(type, body, body_bytes);
}

/// The server calls this after it has read the client's replies.
int flush_stream() {
  if (MyWalSnd != nullptr && MyWalSnd->sync_standby_priority > 0 &&
      is_configured_witness(application_name)) {
    publish_confirmed_lsn(MyWalSnd->flush);
  }
  check_term();
  return next_methods->flush_if_writable();
}

}  // namespace

void install_sender_hooks() {
  next_methods = PqCommMethods;
  methods = *next_methods;
  methods.putmessage = put_message;
  methods.putmessage_noblock = put_stream_message;
  methods.flush_if_writable = flush_stream;
  PqCommMethods = &methods;
}

}  // namespace walwitness::postgres_module
