#pragma once

#include <atomic>

#include "tools/bench/commit_phases.h"
#include "tools/bench/log_checksums.h"
#include "tools/bench/payload.h"
#include "tools/bench/send_times.h"
#include "walwitness/configuration.h"

namespace walwitness::bench {

/// What a primary and its replicas, which run on different threads, share. An offset counts the
/// bytes from the start of the stream's log.
struct alignas(64) SyntheticStream {
  Configuration configuration;
  StreamLoad load;
  const PayloadPool* payloads = nullptr;
  /// The offset at which the last acknowledged commit ends.
  std::atomic<uint64_t> committed_bytes = 0;
  /// Only a PacedPrimary records them.
  SendTimes send_times;
  /// Only of a PostgreSQL stream.
  LogChecksums checksums;
  /// If not 0, the primary adds one in so many measured commits to traced_commits.
  uint64_t trace_interval = 0;
  /// The position of offset 0.
  Lsn begin_lsn;
  std::deque<TracedCommit> traced_commits;
};

}  // namespace walwitness::bench
