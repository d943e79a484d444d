/// The bodies of a WAL sender's CopyData messages. XLogData ('w') is followed by its start LSN, the
/// end of the log and a time; a keepalive ('k') by the end of the log, a time and whether it
/// requests a reply.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

inline constexpr size_t kWalHeaderBytes = 25;

/// Returns the first LSN in either message.
inline XLogRecPtr read_message_lsn(const char* body) {
  uint64 lsn = 0;
  memcpy(&lsn, body + 1, sizeof(lsn));
  return pg_ntoh64(lsn);
}

/// Replaces `message` by the header of an XLogData.
inline void begin_wal_message(StringInfo message, XLogRecPtr begin_lsn, XLogRecPtr log_end_lsn) {
  resetStringInfo(message);
  pq_sendbyte(message, 'w');
  pq_sendint64(message, begin_lsn);
  pq_sendint64(message, log_end_lsn);
  pq_sendint64(message, static_cast<uint64>(GetCurrentTimestamp()));
}

}  // namespace walwitness::postgres_module
