#include "postgres_module/sender.h"

#include "postgres/module_protocol.h"
#include "postgres_module/base_backup.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/replay.h"
#include "postgres_module/roles.h"
#include "postgres_module/settings.h"
#include "postgres_module/shutdown.h"
#include "postgres_module/wal_message.h"

namespace walwitness::postgres_module {
namespace {

/// Keeps the timeouts of both ends from expiring while a message is held.
constexpr int kKeepaliveIntervalMs = 200;

const PQcommMethods* next_methods = nullptr;
PQcommMethods methods;
/// The position in the last keepalive that the server sent. A consumer may resume there.
XLogRecPtr keepalive_lsn = InvalidXLogRecPtr;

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

/// Returns once `can_send(lsn)`, with no timeout. Ends the process if the client
/// disconnects or the server shuts down.
void wait_for_witness(XLogRecPtr lsn, bool is_streaming) {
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
  XLogRecPtr begin_lsn = read_message_lsn(body);
  const XLogRecPtr end_lsn = begin_lsn + (body_bytes - kWalHeaderBytes);
  StringInfoData part;
  initStringInfo(&part);
  for (const char* data = body + kWalHeaderBytes; begin_lsn < end_lsn;) {
    wait_for_witness(begin_lsn + 1, /*is_streaming=*/true);
    const XLogRecPtr part_end_lsn = can_send(end_lsn) ? end_lsn : Min(get_confirmed_lsn(), end_lsn);
    if (part_end_lsn <= begin_lsn) continue;
    begin_wal_message(&part, begin_lsn, part_end_lsn);
    appendBinaryStringInfo(&part, data, static_cast<int>(part_end_lsn - begin_lsn));
    next_methods->putmessage_noblock('d', part.data, static_cast<size_t>(part.len));
    data += part_end_lsn - begin_lsn;
    begin_lsn = part_end_lsn;
  }
  pfree(part.data);
}

void put_stream_message(char type, const char* body, size_t body_bytes) {
  if (type == 'd' && is_sender_held()) {
    if (body[0] == 'k') {
      wait_for_witness(read_message_lsn(body), /*is_streaming=*/true);
      keepalive_lsn = read_message_lsn(body);
    } else if (has_logical_slot()) {
      // A change has its own LSN, not that of its commit. The record being decoded begins at
      // `sentPtr`, and the witness confirms only whole records.
      wait_for_witness(MyWalSnd->sentPtr + 1, /*is_streaming=*/true);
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
  if (type == 'W') refuse_reserved_name();
  // Only CREATE_REPLICATION_SLOT describes a result while it has a logical slot. The snapshot has
  // every commit below the slot's first position.
  if (type == 'T' && has_logical_slot()) {
    wait_for_witness(MyReplicationSlot->data.confirmed_flush, /*is_streaming=*/false);
  }
  // In BASE_BACKUP, CopyDone follows the end record.
  if (type == 'c' && MyWalSnd != nullptr && MyWalSnd->state == WALSNDSTATE_BACKUP) {
    load_settings();
    confirm_backup_end();
  }
  return next_methods->putmessage(type, body, body_bytes);
}

/// The server calls this after it has read the client's replies.
int flush_stream() {
  if (MyWalSnd != nullptr && MyWalSnd->sync_standby_priority > 0 &&
      is_configured_witness(application_name)) {
    publish_confirmed_lsn(MyWalSnd->flush);
  }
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
