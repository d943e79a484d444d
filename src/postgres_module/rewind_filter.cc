#include <utility>

#include "postgres_module/rewind_filter.h"

#include "postgres/rewind_protocol.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

constexpr char kWalPathPrefix[] = XLOGDIR "/";

decltype(DestReceiver::receiveSlot) next_receive_row = nullptr;
XLogSegNo first_segment = 0;
/// The value of `kRewindForkSetting`.
const char* fork_text = nullptr;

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

bool receive_file_row(TupleTableSlot* row, DestReceiver* receiver) {
  bool is_null = true;
  const Datum path = slot_getattr(row, 1, &is_null);
  return (!is_null && is_unneeded_segment(TextDatumGetCString(path))) ||
         next_receive_row(row, receiver);
}

bool is_file_list(TupleDesc columns) {
  return columns->natts == 4 && TupleDescAttr(columns, 0)->atttypid == TEXTOID &&
         strcmp(NameStr(TupleDescAttr(columns, 3)->attname), "link_target") == 0;
}

/// Each line of a history file has a timeline, its end and a reason, separated by tabs.
bool receive_history_row(TupleTableSlot* row, DestReceiver* receiver) {
  slot_getallattrs(row);
  const char* history = TextDatumGetCString(row->tts_values[0]);
  const size_t timeline_bytes = strcspn(fork_text, ":");
  StringInfoData result;
  initStringInfo(&result);
  for (const char* line = history; *line != '\0';) {
    const size_t line_bytes = strcspn(line, "\n");
    if (strncmp(line, fork_text, timeline_bytes) == 0 && line[timeline_bytes] == '\t') {
      const size_t fork_offset = static_cast<size_t>(result.len) + timeline_bytes;
      appendStringInfoString(&result, fork_text);
      result.data[fork_offset] = '\t';
    } else {
      appendBinaryStringInfo(&result, line, static_cast<int>(line_bytes));
    }
    appendStringInfoChar(&result, '\n');
    line += line_bytes + (line[line_bytes] == '\n');
  }
  row->tts_values[0] = CStringGetTextDatum(result.data);
  return next_receive_row(row, receiver);
}

/// Matches only the query with which pg_rewind finds the fork, not the one that copies the file.
bool is_history_query(const QueryDesc& query) {
  const ParamListInfoData* parameters = query.params;
  return strcmp(query.sourceText, "SELECT pg_read_binary_file($1)") == 0 && parameters != nullptr &&
         parameters->numParams == 1 && parameters->params[0].ptype == TEXTOID &&
         !parameters->params[0].isnull &&
         strstr(TextDatumGetCString(parameters->params[0].value), ".history") != nullptr;
}

const char* find_setting(const char* name) {
  return GetConfigOption(name, /*missing_ok=*/true, /*restrict_privileged=*/false);
}

}  // namespace

// Each execution of a client's query has a receiver of its own.
void install_rewind_filter(QueryDesc* query) {
  if (!settings.administrative || RecoveryInProgress()) return;
  const char* segment_text = find_setting(postgres::kRewindSegmentSetting);
  if (segment_text == nullptr) return;
  first_segment = strtoull(segment_text, nullptr, 10);
  fork_text = find_setting(postgres::kRewindForkSetting);
  DestReceiver& receiver = *query->dest;
  if (receiver.mydest == DestRemote && is_file_list(query->tupDesc)) {
    next_receive_row = std::exchange(receiver.receiveSlot, receive_file_row);
  } else if (receiver.mydest == DestRemoteExecute && fork_text != nullptr &&
             is_history_query(*query)) {
    next_receive_row = std::exchange(receiver.receiveSlot, receive_history_row);
  }
}

}  // namespace walwitness::postgres_module
