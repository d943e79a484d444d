#pragma once

#include <thread>

#include "tools/bench/topology.h"
#include "tools/checker/stream_history.h"

namespace walwitness::bench {

/// Proves until when each term was active with only its first witness. A watch cannot, because its
/// events may be late.
class TermMonitor {
 public:
  /// Polls the registry on a thread of its own, until stop().
  void start(const Topology& topology);
  void stop() { thread_ = {}; }
  /// Requires that the monitor is stopped.
  void set_confirmation_times(checker::StreamHistory& history) const;

 private:
  std::map<std::pair<std::string, Term>, TimePoint> confirmation_times_;
  std::jthread thread_;
};

}  // namespace walwitness::bench
