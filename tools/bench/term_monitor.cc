#include "tools/bench/term_monitor.h"

namespace walwitness::bench {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);

}  // namespace

void TermMonitor::start(const Topology& topology) {
  thread_ = std::jthread([this, &topology](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested() && sleep_until(get_time() + kPollInterval)) {
      const TimePoint read_time = get_time();
      const Result<std::map<std::string, Term>> terms = topology.read_terms();
      if (!terms) continue;
      for (const auto& [stream, term] : *terms) confirmation_times_[{stream, term}] = read_time;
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
