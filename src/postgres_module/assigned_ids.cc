#include "postgres_module/assigned_ids.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/shared_caches.h"

namespace walwitness::postgres_module {
namespace {

/// Like `insert_empty_record`, but with any `id`, whereas XLogInsert uses the caller's own.
void insert_id_record(TransactionId id) {
  struct {
    XLogRecord header;
    uint8 body[8];
  } record{};
  static_assert(sizeof(record) == SizeOfXLogRecord + sizeof(record.body));
  record.body[0] = XLR_BLOCK_ID_DATA_SHORT;
  record.body[1] = sizeof(record.body) - SizeOfXLogRecordDataHeaderShort;
  record.header.xl_tot_len = sizeof(record);
  record.header.xl_xid = id;
  record.header.xl_info = XLOG_NOOP;
  record.header.xl_rmid = RM_XLOG_ID;
  // XLogInsertRecord adds the header to the checksum.
  INIT_CRC32C(record.header.xl_crc);
  COMP_CRC32C(record.header.xl_crc, record.body, sizeof(record.body));
  XLogRecData data{.data = reinterpret_cast<char*>(&record), .len = sizeof(record)};
  const XLogRecPtr transaction_end_lsn = XactLastRecEnd;
  // It returns no position if full-page writes have begun since the process's last record.
  while (XLogInsertRecord(&data, /*fpw_lsn=*/InvalidXLogRecPtr, /*flags=*/0, /*num_fpi=*/0,
                          /*topxid_included=*/false) == InvalidXLogRecPtr) {
  }
  XactLastRecEnd = transaction_end_lsn;
}

}  // namespace

FullTransactionId get_newest_id() {
#if PG_VERSION_NUM >= 170000
  uint64* next_id = &TransamVariables->nextXid.value;
#else
  uint64* next_id = &ShmemVariableCache->nextXid.value;
#endif
  FullTransactionId id{__atomic_load_n(next_id, __ATOMIC_ACQUIRE)};
  FullTransactionIdRetreat(&id);
  return id;
}

bool is_id_confirmed(FullTransactionId id) {
  return id.value <= pg_atomic_read_u64(&get_shared_caches().confirmed_id);
}

FullTransactionId log_newest_id() {
  const FullTransactionId id = get_newest_id();
  if (is_id_confirmed(id)) return id;
  // After any record, the server assumes that the log has the caller's own ID.
  const FullTransactionId own_id = GetCurrentFullTransactionIdIfAny();
  if (FullTransactionIdIsValid(own_id)) insert_empty_record();
  if (id.value != own_id.value) insert_id_record(XidFromFullTransactionId(id));
  return id;
}

void record_confirmed_id(FullTransactionId id) {
  raise_atomic_value(&get_shared_caches().confirmed_id, id.value);
}

}  // namespace walwitness::postgres_module
