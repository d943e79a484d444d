#include "postgres_module/coverage.h"

#include "postgres/module_protocol.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {
namespace {

constexpr int kMaxListedCount = 8;
/// A parallel worker loads its leader's libraries after it has connected.
constexpr int kWorkerStartMs = 1000;

/// By index of the status array: the start time of the last process that had the module.
TimestampTz* covered_start_times = nullptr;

/// This system and Patroni manage the server over connections that touch no user data.
bool can_access_data(const volatile PgBackendStatus& entry) {
  if (entry.st_procpid == 0 || !OidIsValid(entry.st_databaseid)) return false;
  if (entry.st_backendType == B_BG_WORKER) {
    return TimestampDifferenceExceeds(entry.st_proc_start_timestamp, GetCurrentTimestamp(),
                                      kWorkerStartMs);
  }
  constexpr char kPatroniName[] = "Patroni";
  return entry.st_backendType == B_BACKEND && !postgres::is_internal_connection(entry.st_appname) &&
         strncmp(entry.st_appname, kPatroniName, sizeof(kPatroniName) - 1) != 0;
}

/// The memory map also shows an earlier release of the module, which registers nowhere. That of a
/// process which is exiting is missing or empty.
bool lacks_module(pid_t pid) {
  char line[MAXPGPATH];
  snprintf(line, sizeof(line), "/proc/%d/maps", pid);
  FILE* file = AllocateFile(line, "r");
  if (file == nullptr) return errno != ENOENT && errno != ESRCH;
  bool has_module = false;
  while (!has_module && fgets(line, sizeof(line), file) != nullptr) {
    has_module = strstr(line, "/walwitness.so") != nullptr;
  }
  const bool is_running = fseek(file, 0, SEEK_SET) == 0 && fgetc(file) != EOF;
  FreeFile(file);
  return is_running && !has_module;
}

}  // namespace

const char* list_uncovered_processes() {
  static char text[kMaxListedCount * sizeof(" 2147483647")];
  text[0] = '\0';
  if (settings.covers_replication) return text;
  if (covered_start_times == nullptr) {
    covered_start_times = static_cast<TimestampTz*>(MemoryContextAllocZero(
        TopMemoryContext, static_cast<size_t>(MaxBackends) * sizeof(TimestampTz)));
  }
  const volatile PgBackendStatus* entries = get_status_array();
  for (int index = 0, count = 0; index < MaxBackends && count < kMaxListedCount; ++index) {
    const TimestampTz start_time = entries[index].st_proc_start_timestamp;
    const pid_t pid = entries[index].st_procpid;
    if (start_time == covered_start_times[index] || !can_access_data(entries[index])) continue;
    if (lacks_module(pid)) {
      const size_t length = strlen(text);
      snprintf(text + length, sizeof(text) - length, count++ == 0 ? "%d" : " %d", pid);
    } else {
      covered_start_times[index] = start_time;
    }
  }
  return text;
}

}  // namespace walwitness::postgres_module
