#include "postgres_module/rewind_filter.h"

#include "postgres/rewind_protocol.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

constexpr char kWalPathPrefix[] = XLOGDIR "/";

decltype(DestReceiver::receiveSlot) next_receive_row = nullptr;
XLogSegNo first_segment = 0;

/// A segment that awaits archiving is needed, because its status file is copied.
bool is_unneeded_segment(const char* path) {
  if (strncmp(path, kWalPathPrefix, strlen(kWalPathPrefix)) != 0) return false;
  const char* name = path + strlen(kWalPathPrefix);
  if (!IsXLogFileName(name) || XLogArchiveIsReady(name)) return false;
  TimeLineID timeline = 0;
  XLogSegNo segment = 0;
  XLogFromFileName(name, &timeline, &segment, wal_segment_size);
  return segment < first_segment || segment > GetXLogInsertRecPtr() / wal_segment_size;
}

bool receive_row(TupleTableSlot* row, DestReceiver* receiver) {
  bool is_null = true;
  const Datum path = slot_getattr(row, 1, &is_null);
  return (!is_null && is_unneeded_segment(TextDatumGetCString(path))) ||
         next_receive_row(row, receiver);
}

bool is_file_list(TupleDesc columns) {
  return columns->natts == 4 && TupleDescAttr(columns, 0)->atttypid == TEXTOID &&
         strcmp(NameStr(TupleDescAttr(columns, 3)->attname), "link_target") == 0;
}

}  // namespace

void install_rewind_filter(QueryDesc* query) {
  if (!settings.administrative || query->dest->mydest != DestRemote ||
      !is_file_list(query->tupDesc) || RecoveryInProgress()) {
    return;
  }
  const char* value = GetConfigOption(postgres::kRewindSegmentSetting, /*missing_ok=*/true,
                                      /*restrict_privileged=*/false);
  if (value == nullptr) return;
  first_segment = strtoull(value, nullptr, 10);
  // A simple query has a receiver of its own, and runs once.
  next_receive_row = query->dest->receiveSlot;
  query->dest->receiveSlot = receive_row;
}

}  // namespace walwitness::postgres_module
