#include "postgres_control/promotion/owner_fill.h"

#include <algorithm>

namespace walwitness::postgres {
namespace {

/// An owner that lacks more has probably a slow disk.
constexpr uint64_t kMaxFillBytes = kMiB;

bool can_feed_standby(const StreamStatus& owner, const CatchUpPosition& position) {
  return owner.start_lsn <= position.segment_lsn &&
         std::ranges::any_of(owner.slots, [&](const SlotStatus& entry) {
           return entry.slot.replica == position.standby.name && entry.is_connected;
         });
}

}  // namespace

void fill_owner_log(NodeClient& nodes, const Synchronize& request, const CatchUpPosition& position,
                    const Member& longest, Duration timeout,
                    const std::function<void(bool is_filled)>& on_done) {
  const Member& owner = request.base.witness;
  auto on_status = [=, &nodes](const Result<HostStatus>& host) {
    if (!host || host->streams.empty()) return on_done(false);
    const StreamStatus& status = host->streams.front();
    if (status.incarnation != owner.incarnation || !can_feed_standby(status, position) ||
        request.end_lsn - status.flush_lsn > kMaxFillBytes) {
      return on_done(false);
    }
    if (status.flush_lsn >= request.end_lsn) return on_done(true);
    Synchronize fill = request;
    // The owner would skip the log below a later start.
    fill.start_lsn = std::min(fill.start_lsn, status.flush_lsn);
    fill.witness_sources = {longest};
    fill.database_sources.clear();
    nodes.call(owner, fill, timeout, [on_done](const Result<SynchronizeResponse>& response) {
      on_done(response && response->is_complete);
    });
  };
  nodes.get_host_status(owner, request.base.stream, timeout, on_status);
}

}  // namespace walwitness::postgres
