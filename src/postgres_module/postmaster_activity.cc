#include "postgres_module/postmaster_activity.h"

#include <fcntl.h>
#include <unistd.h>

#include "postgres/process_sample.h"
#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {
namespace {

constexpr size_t kMaxTextBytes = 8192;

/// Appends what fits to the string `text`, which has kMaxTextBytes.
void append_file(const char* path, char* text) {
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return;
  const size_t size = strlen(text);
  const ssize_t read_bytes = read(descriptor, text + size, kMaxTextBytes - size - 1);
  if (read_bytes > 0) text[size + read_bytes] = '\0';
  close(descriptor);
}

/// A postmaster in a smart shutdown sleeps like an idle one.
bool is_postmaster_stopping() {
  char text[kMaxTextBytes] = "";
  append_file("postmaster.pid", text);
  return strstr(text, "\nstopping") != nullptr;
}

}  // namespace

const char* show_postmaster_activity() {
  char text[kMaxTextBytes] = "";
  for (const char* name : postgres::kProcessSampleFiles) {
    char path[MAXPGPATH];
    snprintf(path, sizeof(path), "/proc/%d/%s", PostmasterPid, name);
    append_file(path, text);
  }
  const postgres::ProcessSample sample = postgres::parse_process_sample(text);
  if (sample.work_count == 0) return "";
  return psprintf(UINT64_FORMAT " %s", sample.fault_count,
                  sample.is_idle && !is_postmaster_stopping() ? "idle" : "busy");
}

}  // namespace walwitness::postgres_module
