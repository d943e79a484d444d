#include "postgres_module/override_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "postgres/override_record.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

/// This process's last record when its previous transaction ended.
XLogRecPtr previous_record_lsn = InvalidXLogRecPtr;

/// The lock keeps the position from falling. The text has a fixed size within one sector.
bool write_position(int file) {
  if (flock(file, LOCK_EX) != 0) return false;
  const XLogRecPtr lsn = GetXLogInsertRecPtr();
  char text[sizeof("00000000/00000000")];
  const int size = snprintf(text, sizeof(text), "%08X/%08X", static_cast<uint32>(lsn >> 32),
                            static_cast<uint32>(lsn));
  // The file can be new, and on Linux's file systems this makes its name durable too.
  return pwrite(file, text, size, 0) == size && flock(file, LOCK_UN) == 0 && fdatasync(file) == 0;
}

void record_transaction(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_PREPARE) return;
  const bool has_written_log = ProcLastRecPtr != previous_record_lsn;
  previous_record_lsn = ProcLastRecPtr;
  if (!has_written_log || settings.enforce != kAllowDataLoss) return;
  const int file = BasicOpenFile(postgres::kOverrideRecordPath, O_WRONLY | O_CREAT);
  // The transaction has committed, so an error would end the server.
  if (file < 0 || !write_position(file)) {
    ereport(WARNING, errcode_for_file_access(),
            errmsg("could not write \"%s\", so a rejoin may discard this commit: %m",
                   postgres::kOverrideRecordPath));
  }
  if (file >= 0) close(file);
}

}  // namespace

void install_override_record() {
  RegisterXactCallback(record_transaction, nullptr);
}

}  // namespace walwitness::postgres_module
