#include <sys/stat.h>
#include <unistd.h>

#include "postgres/archive_barrier_lease.h"
#include "postgres_module/barrier_expiry.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

/// A barrier is created only before a promotion.
bool may_have_barrier = true;

}  // namespace

void remove_expired_barrier() {
  if (!may_have_barrier || RecoveryInProgress()) return;
  char path[MAXPGPATH];
  snprintf(path, sizeof(path), XLOGDIR "/archive_status/%08X00000000.ready",
           GetWALInsertionTimeLine());
  struct stat barrier{};
  if (stat(path, &barrier) != 0) {
    may_have_barrier = errno != ENOENT;
    return;
  }
  const bool is_expired = time(nullptr) - barrier.st_mtime >= postgres::kBarrierLeaseSeconds;
  if ((settings.enforce == kOn && !is_expired) || rmdir(path) != 0) return;
  snprintf(path, sizeof(path), XLOGDIR "/%08X00000000", GetWALInsertionTimeLine());
  unlink(path);
  ereport(LOG_SERVER_ONLY,
          errmsg("removed archive barrier \"%s\", because %s", path,
                 is_expired ? "no controller has renewed it" : "walwitness.enforce is not on"),
          errdetail("The archive can lack WAL of earlier timelines, at which a recovery ends."),
          errhint("Start a controller and the witness, or take a base backup."));
  PgArchWakeup();
}

}  // namespace walwitness::postgres_module
