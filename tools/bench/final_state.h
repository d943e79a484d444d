#pragma once

#include "tools/bench/history_recorder.h"
#include "tools/bench/topology.h"

namespace walwitness::bench {

/// Blocking requests to the nodes of one stream, whose connections run on `loop`.
struct StreamInspector {
  /// Succeeds if the primary confirms its term and every replica serves reads.
  Status check_serving() const;

  /// Commits one more write, waits for the replicas to reach it, and reads the state of every node
  /// into `states`. On failure, `states` holds those that were read.
  Status read_final_states(HistoryRecorder& recorder, Duration timeout,
                           std::vector<checker::FinalState>& states) const;

  /// Deletes the keys of `history`.
  Status delete_keys(const checker::KeySpace& key_space,
                     const checker::StreamHistory& history) const;

  EventLoop& loop;
  const Topology& topology;
  const std::string& stream;
};

}  // namespace walwitness::bench
