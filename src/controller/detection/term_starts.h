#pragma once

#include <map>
#include <set>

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
    unheard_streams_.insert(active.stream);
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

  /// Records that the primary has answered the controller or its witness. After its term's set-up,
  /// it no longer loads its machine, so its answers do not excuse the silence of another primary.
  void record_answer(const Configuration& active, TimePoint now) {
    if (unheard_streams_.contains(active.stream)) get_machine(active.primary).answer_time = now;
  }
  void record_setup_end(const std::string& stream) { unheard_streams_.erase(stream); }
  /// Returns true if a primary in its set-up has answered on the machine of `node` within the
  /// duration.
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
  /// Those whose witness has not heard the primary in its new term.
  std::set<std::string> unheard_streams_;
  /// All loopback addresses have one entry.
  std::map<std::string, Machine> machines_;
};

}  // namespace walwitness
