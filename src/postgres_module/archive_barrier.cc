#include <sys/stat.h>
#include <unistd.h>
#include <utime.h>

#include "postgres/archive_barrier_lease.h"
#include "postgres/rewind_protocol.h"
#include "postgres_module/archive_barrier.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

constexpr char kBarrierFormat[] = XLOGDIR "/archive_status/%08X00000000.ready";
constexpr char kLinkFormat[] = XLOGDIR "/%08X00000000";
/// A modification time this far ahead keeps a barrier from expiring until a controller renews it.
constexpr time_t kUnlimitedLeaseSeconds = time_t{365} * 24 * 3600;

/// A barrier is created only before a promotion or a recovery.
bool may_have_barrier = true;

/// Returns the timeline on which a crashed primary continues, or 0 for any other server.
TimeLineID find_crashed_timeline() {
  bool is_valid = false;
  ControlFileData* control = get_controlfile(".", &is_valid);
  const bool has_crashed = control->state == DB_IN_PRODUCTION || control->state == DB_SHUTDOWNING ||
                           control->state == DB_IN_CRASH_RECOVERY;
  // Until the first checkpoint after a promotion, only the second field has the new timeline.
  const TimeLineID timeline =
      Max(control->checkPointCopy.ThisTimeLineID, control->minRecoveryPointTLI);
  pfree(control);
  return has_crashed && access(STANDBY_SIGNAL_FILE, F_OK) != 0 ? timeline : 0;
}

}  // namespace

void create_recovery_barrier() {
  if (!XLogArchivingActive() || settings.enforce != kOn ||
      access(postgres::kEarlySenderMarkerPath, F_OK) != 0) {
    return;
  }
  const TimeLineID timeline = find_crashed_timeline();
  if (timeline == 0) return;
  char link_path[MAXPGPATH];
  snprintf(link_path, sizeof(link_path), kLinkFormat, timeline);
  char path[MAXPGPATH];
  snprintf(path, sizeof(path), kBarrierFormat, timeline);
  const time_t renewal_time = time(nullptr) + kUnlimitedLeaseSeconds;
  const utimbuf times{renewal_time, renewal_time};
  // The recovery syncs the data directory before it writes any WAL.
  if ((symlink("walwitness_barrier", link_path) != 0 && errno != EEXIST) ||
      (MakePGDirectory(path) != 0 && errno != EEXIST) || utime(path, &times) != 0) {
    ereport(FATAL, errcode_for_file_access(),
            errmsg("could not create archive barrier \"%s\": %m", path));
  }
}

void remove_expired_barrier() {
  if (!may_have_barrier || RecoveryInProgress()) return;
  char path[MAXPGPATH];
  snprintf(path, sizeof(path), kBarrierFormat, GetWALInsertionTimeLine());
  struct stat barrier{};
  if (stat(path, &barrier) != 0) {
    may_have_barrier = errno != ENOENT;
    return;
  }
  const bool is_expired = time(nullptr) - barrier.st_mtime >= postgres::kBarrierLeaseSeconds;
  if ((settings.enforce == kOn && !is_expired) || rmdir(path) != 0) return;
  snprintf(path, sizeof(path), kLinkFormat, GetWALInsertionTimeLine());
  unlink(path);
  ereport(LOG_SERVER_ONLY,
          errmsg("removed archive barrier \"%s\", because %s", path,
                 is_expired ? "no controller has renewed it" : "walwitness.enforce is not on"),
          errdetail("The archive can lack WAL of earlier timelines, at which a recovery ends."),
          errhint("Start a controller and the witness, or take a base backup."));
  PgArchWakeup();
}

}  // namespace walwitness::postgres_module
