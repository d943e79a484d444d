#include "tools/bench/term_monitor.h"

#include <set>

namespace walwitness::bench {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

void TermMonitor::start(const Topology& topology) {
  thread_ = std::jthread([this, &topology](const std::stop_token& stop_token) {
    std::set<std::pair<std::string, Term>> mirrored_terms;
    while (!stop_token.stop_requested() && sleep_until(get_time() + kPollInterval)) {
      const TimePoint read_time = get_time();
      const auto configurations = topology.read_configurations();
      if (!configurations) continue;
      for (const auto& [stream, active] : *configurations) {
        if (uses_mirrors(active)) mirrored_terms.emplace(stream, active.term);
        if (!mirrored_terms.contains({stream, active.term}))
          confirmation_times_[{stream, active.term}] = read_time;
      }
    }
  });
}

void TermMonitor::set_confirmation_times(checker::StreamHistory& history) const {
  for (checker::Promotion& promotion : history.promotions) {
    const auto entry = confirmation_times_.find({history.stream, promotion.term});
    if (entry != confirmation_times_.end()) promotion.confirmation_time = entry->second;
  }
}

}  // namespace walwitness::bench
