/// Reads WAL from the server's buffers before it is flushed. PostgreSQL 15 and 16 have no function
/// for that, and the layout is private, so it is searched for and cross-checked.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Returns false if the layout is not the known one. The functions below require true.
bool find_wal_buffers();

/// Returns a record end at or after `requested_lsn` below which every insertion has finished, or 0
/// if there is none after `timeout_us`.
XLogRecPtr poll_for_inserted_lsn(XLogRecPtr requested_lsn, uint64 timeout_us);

/// Appends the inserted range [begin_lsn, end_lsn) to `output`. Returns false, with unspecified
/// bytes appended, if the buffers no longer hold it or it has the padding of a segment switch.
bool copy_buffered_wal(XLogRecPtr begin_lsn, XLogRecPtr end_lsn, StringInfo output);

}  // namespace walwitness::postgres_module
