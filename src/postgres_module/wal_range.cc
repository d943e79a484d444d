#include "postgres_module/wal_range.h"

#include <sys/stat.h>
#include <unistd.h>

#include "postgres/module_protocol.h"
#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {
namespace {

char* wal_range = nullptr;

/// Fails if the file is gone after the read, because a recycled segment can hold newer WAL.
void read_wal_file(const char* name, off_t offset, char* data, int size) {
  const char* path = psprintf("%s/%s", XLOGDIR, name);
  const int descriptor = OpenTransientFile(path, O_RDONLY | PG_BINARY);
  if (descriptor >= 0) errno = EIO;
  struct stat attributes{};
  if (descriptor < 0 || pread(descriptor, data, size, offset) != size ||
      stat(path, &attributes) != 0) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not read file \"%s\": %m", path));
  }
  CloseTransientFile(descriptor);
}

const char* show_wal_range() {
  if (wal_range == nullptr || wal_range[0] == '\0') return "";
  if (!has_rolreplication(GetUserId())) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("only a role with the REPLICATION attribute may show %s",
                   postgres::kWalRangeSetting));
  }
  std::string_view text = wal_range;
  const char* name = pnstrdup(wal_range, XLOG_FNAME_LEN);
  text.remove_prefix(strlen(name));
  const uint64 end_offset = postgres::take_prefix(text, " ") ? postgres::take_number(text) : 0;
  const uint64 size = postgres::take_prefix(text, " ") ? postgres::take_number(text) : 0;
  if (!IsXLogFileName(name) || !text.empty() || size == 0 || size > postgres::kMaxWalRangeBytes ||
      size > end_offset || end_offset > static_cast<uint64>(wal_segment_size)) {
    ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("%s must be a WAL file name, an end offset and a size of at most %d bytes",
                   postgres::kWalRangeSetting, postgres::kMaxWalRangeBytes));
  }
  TimeLineID timeline = 0;
  XLogSegNo segment = 0;
  XLogFromFileName(name, &timeline, &segment, wal_segment_size);
  // Newer WAL can be unconfirmed, and a WAL sender supplies it.
  if (segment > XLogGetLastRemovedSegno()) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("WAL segment %s follows the last removed one; use START_REPLICATION", name));
  }
  char* data = static_cast<char*>(palloc(size));
  read_wal_file(name, static_cast<off_t>(end_offset - size), data, static_cast<int>(size));
  char* digits = static_cast<char*>(palloc0(2 * size + 1));
  hex_encode(data, size, digits);
  return digits;
}

}  // namespace

void define_wal_range_setting() {
  DefineCustomStringVariable(
      postgres::kWalRangeSetting, "Selects a range of an old WAL file, and shows its bytes.",
      "Only witnesses use it.", &wal_range, "", PGC_USERSET,
      GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_FILE, nullptr, nullptr, show_wal_range);
}

}  // namespace walwitness::postgres_module
