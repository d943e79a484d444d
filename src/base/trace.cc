#include "base/trace.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <span>
#include <utility>

#include "base/logging.h"

namespace walwitness {
namespace {

// NOLINTNEXTLINE(concurrency-mt-unsafe): runs before main.
const char* const kTraceDirectory = std::getenv(kTraceVariable);

/// The mapping is shared, so that the records outlive a killed process, and populated, so that
/// recording takes no page fault. It lasts until the process ends.
std::span<TraceRecord> map_trace_file() {
  const std::string path = fmt::format("{}/{}", kTraceDirectory, ::gettid());
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  void* memory = MAP_FAILED;
  if (file >= 0 && ::posix_fallocate(file, 0, kTraceFileBytes) == 0) {
    memory = ::mmap(nullptr, kTraceFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                    file, 0);
  }
  if (file >= 0) ::close(file);
  if (memory != MAP_FAILED)
    return {static_cast<TraceRecord*>(memory), kTraceFileBytes / sizeof(TraceRecord)};
  log_warning("cannot create the trace file {} of size={}", path, kTraceFileBytes);
  return {};
}

struct ThreadTrace {
  std::span<TraceRecord> free_records = map_trace_file();
  TimePoint wait_time;
  /// Of consecutive waits, which take one record.
  Duration polled_duration{};
};

/// Created at a thread's first wait, so that the mapping delays no commit.
ThreadTrace& get_thread_trace() {
  thread_local ThreadTrace trace;
  return trace;
}

}  // namespace

const bool kIsTracing = kTraceDirectory != nullptr;

void append_trace_record(TraceRecord record) {
  std::span<TraceRecord>& free_records = get_thread_trace().free_records;
  if (free_records.empty()) return;
  if (record.time == TimePoint{}) record.time = std::chrono::steady_clock::now();
  free_records.front() = record;
  free_records = free_records.subspan(1);
}

void trace_wait(TimePoint now, bool has_polled) {
  ThreadTrace& trace = get_thread_trace();
  const TimePoint previous_time = std::exchange(trace.wait_time, now);
  if (has_polled) {
    trace.polled_duration += now - previous_time;
  } else if (trace.polled_duration > Duration{}) {
    const uint64_t polled_ns = std::exchange(trace.polled_duration, {}).count();
    append_trace_record({TraceEvent::kPolled, 0, 0, polled_ns, now});
  }
}

}  // namespace walwitness
