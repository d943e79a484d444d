#pragma once

#include "walwitness/types.h"

/// Records the steps of each commit for `walwitness-bench witness --phases`, which splits commits'
/// latency into phases with them. It is off unless kTraceVariable is set, because each thread then
/// takes kTraceFileBytes of memory. Turn it on only to profile; see journal/where-the-time-goes.md.
namespace walwitness {

/// Names the directory in which each thread writes an array of TraceRecord to a file, whose name is
/// its thread ID. A thread stops recording when its file is full.
inline constexpr const char* kTraceVariable = "WALWITNESS_TRACE_DIRECTORY";
inline constexpr size_t kTraceFileBytes = 64 * kMiB;

/// The comments name TraceRecord::key, position and value. A run is the low half of a LogId.
enum class TraceEvent : uint32_t {
  kNone,             ///< The unused rest of a file.
  kWriterOpened,     ///< Run; system_id.
  kLogReceived,      ///< Run; the end of the last complete record.
  kLogStaged,        ///< Run; the end of its log in a sealed batch; the batch's sequence.
  kGroupWritten,     ///< 0; the durable sequence; the write's duration in ns.
  kLogAcknowledged,  ///< Run; flush_lsn.
  kPolled,           ///< 0; 0; the ns for which the thread has polled without an event.
};

struct TraceRecord {
  TraceEvent event = TraceEvent::kNone;
  uint32_t key = 0;
  uint64_t position = 0;
  uint64_t value = 0;
  TimePoint time;
};

extern const bool kIsTracing;

/// Requires kIsTracing. Records the present time if `record` has none.
void append_trace_record(TraceRecord record);

/// Requires kIsTracing. A loop's thread calls it before each wait. `has_polled` means that the time
/// since its previous call was spent polling without an event.
void trace_wait(TimePoint now, bool has_polled);

inline void record_trace(const TraceRecord& record) {
  if (kIsTracing) [[unlikely]]
    append_trace_record(record);
}

}  // namespace walwitness
