#include "postgres_module/coverage.h"

#include "postgres/module_protocol.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {
namespace {

constexpr int kMaxListedCount = 8;
/// A parallel worker loads its leader's libraries after it has connected.
constexpr int kWorkerStartMs = 1000;

/// By index of the status array: the last process that was seen to have a module.
struct KnownModule {
  TimestampTz start_time;
  uint64 inode;
};
KnownModule* known_modules = nullptr;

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

/// Results of `read_module_inode` that are no inode.
constexpr uint64 kNoModule = 0;
constexpr uint64 kNoProcess = PG_UINT64_MAX;

/// The memory map also shows an earlier release of the module, which registers nowhere. That of a
/// process which is exiting is missing or empty.
uint64 read_module_inode(pid_t pid) {
  char line[MAXPGPATH];
  snprintf(line, sizeof(line), "/proc/%d/maps", pid);
  FILE* file = AllocateFile(line, "r");
  if (file == nullptr) return errno == ENOENT || errno == ESRCH ? kNoProcess : kNoModule;
  uint64 inode = kNoModule;
  while (inode == kNoModule && fgets(line, sizeof(line), file) != nullptr) {
    if (strstr(line, "/walwitness.so") == nullptr) continue;
    // The fields are address range, permissions, offset, device and inode.
    inode = strtoull(strchr(strchr(line, ':'), ' '), nullptr, 10);
  }
  const bool is_running = fseek(file, 0, SEEK_SET) == 0 && fgetc(file) != EOF;
  FreeFile(file);
  return is_running ? inode : kNoProcess;
}

uint64 get_module_inode(int index, const volatile PgBackendStatus& entry) {
  if (known_modules == nullptr) {
    known_modules = static_cast<KnownModule*>(MemoryContextAllocZero(
        TopMemoryContext, static_cast<size_t>(MaxBackends) * sizeof(KnownModule)));
  }
  const TimestampTz start_time = entry.st_proc_start_timestamp;
  KnownModule& known = known_modules[index];
  if (known.start_time != start_time || known.inode == kNoModule) {
    known = {start_time, read_module_inode(entry.st_procpid)};
  }
  return known.inode;
}

/// Returns the PIDs of the first processes for which `is_listed(index, entry)` holds.
template <typename Predicate>
const char* list_processes(Predicate is_listed) {
  static char text[kMaxListedCount * sizeof(" 2147483647")];
  text[0] = '\0';
  if (settings.covers_replication) return text;
  const volatile PgBackendStatus* entries = get_status_array();
  for (int index = 0, count = 0; index < MaxBackends && count < kMaxListedCount; ++index) {
    const pid_t pid = entries[index].st_procpid;
    if (pid == 0 || !is_listed(index, entries[index])) continue;
    const size_t length = strlen(text);
    snprintf(text + length, sizeof(text) - length, count++ == 0 ? "%d" : " %d", pid);
  }
  return text;
}

}  // namespace

const char* list_uncovered_processes() {
  return list_processes([](int index, const volatile PgBackendStatus& entry) {
    return can_access_data(entry) && get_module_inode(index, entry) == kNoModule;
  });
}

const char* list_outdated_processes() {
  const uint64 own_inode = read_module_inode(MyProcPid);
  return list_processes([own_inode](int index, const volatile PgBackendStatus& entry) {
    const uint64 inode = get_module_inode(index, entry);
    return inode != own_inode && inode != kNoModule && inode != kNoProcess;
  });
}

const char* list_active_senders() {
  StringInfoData text;
  initStringInfo(&text);
  for (int index = 0; index < max_wal_senders; ++index) {
    const volatile WalSnd& sender = WalSndCtl->walsnds[index];
    const pid_t pid = sender.pid;
    if (pid == 0 || sender.state == WALSNDSTATE_STARTUP) continue;
    appendStringInfo(&text, text.len == 0 ? "%d" : " %d", pid);
  }
  return text.data;
}

}  // namespace walwitness::postgres_module
