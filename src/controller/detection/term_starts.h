#pragma once

#include <map>

#include "controller/reconfiguration/status_snapshot.h"
#include "protocol/colocation.h"

namespace walwitness {

/// Remembers on which machines terms have begun lately. A promotion, the witness's logins and the
/// change of a standby's source each take CPU time there. Performs no I/O.
class TermStarts {
 public:
  /// A start counts for `duration`.
  explicit TermStarts(Duration duration) : duration_(duration) {}

  void record_start(const Configuration& active, TimePoint now) {
    for (const Member& node : list_database_nodes(active)) {
      Starts& starts = get_machine(node).starts;
      starts[active.stream] = now;
      remove_expired_starts(starts, now);
    }
  }

  /// Returns the number of other streams with a new term and a node on the primary's machine.
  size_t count_other_starts(const Configuration& active, TimePoint now) {
    Starts& starts = get_machine(active.primary).starts;
    remove_expired_starts(starts, now);
    return starts.size() - starts.count(active.stream);
  }

  /// Records that `node` has answered the controller or its witness.
  void record_answer(const Member& node, TimePoint now) { get_machine(node).answer_time = now; }
  /// Returns true if a node on the machine of `node` has answered within the duration.
  bool is_machine_answering(const Member& node, TimePoint now) {
    return now - get_machine(node).answer_time < duration_;
  }

 private:
  /// By stream.
  using Starts = std::map<std::string, TimePoint>;
  struct Machine {
    Starts starts;
    TimePoint answer_time;
  };

  Machine& get_machine(const Member& node) {
    return machines_[std::string(get_machine_name(node.address))];
  }

  void remove_expired_starts(Starts& starts, TimePoint now) const {
    std::erase_if(starts, [&](const auto& entry) { return now - entry.second > duration_; });
  }

  Duration duration_;
  /// All loopback addresses have one entry.
  std::map<std::string, Machine> machines_;
};

}  // namespace walwitness
