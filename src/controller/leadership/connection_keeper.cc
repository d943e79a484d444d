#include "controller/leadership/connection_keeper.h"

namespace walwitness {

void ConnectionKeeper::handle_tick(Duration tick_interval) {
  const auto& streams = cluster_.get_streams();
  const double share =
      std::chrono::duration<double>(tick_interval) / DatabaseDriver::kConnectionInterval;
  due_count_ += std::min(share, 1.0) * static_cast<double>(streams.size());
  size_t first_contact_count = 0;
  for (; due_count_ >= 1 && !streams.empty(); --due_count_) {
    auto next = streams.upper_bound(last_stream_);
    if (next == streams.end()) next = streams.begin();
    last_stream_ = next->first;
    const Configuration& active = next->second.record.active;
    if (active.term == Term{} || !context_.nodes.has_driver(active.database)) continue;
    if (!contacted_streams_.contains(active.stream)) {
      if (first_contact_count >= DatabaseDriver::kMaxFirstContactCount) continue;
      first_contact_count += active.replicas.size();
      contacted_streams_.insert(active.stream);
    }
    for (const Member& replica : active.replicas) {
      context_.nodes.get_driver(active.database)
          .keep_connection(active, replica, context_.options.request_timeout);
    }
  }
}

}  // namespace walwitness
