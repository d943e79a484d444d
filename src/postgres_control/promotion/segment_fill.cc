#include "postgres_control/promotion/segment_fill.h"

namespace walwitness::postgres {
namespace {

const StreamStatus* find_stream_status(const Result<HostStatus>& host) {
  return host && !host->streams.empty() ? &host->streams.front() : nullptr;
}

}  // namespace

void start_segment_fill(NodeClient& nodes, const Synchronize& request,
                        const CatchUpPosition& position, const Member& source,
                        const Member& longest, Duration timeout) {
  if (position.end_lsn >= request.end_lsn) return;
  auto on_longest_status = [=, &nodes](const Result<HostStatus>& host) {
    const StreamStatus* status = find_stream_status(host);
    // With another end, the request would change the witness's log above the gap.
    if (!status || status->flush_lsn != request.end_lsn ||
        status->start_lsn <= position.segment_lsn)
      return;
    Synchronize fill = request;
    fill.start_lsn = position.segment_lsn;
    std::erase_if(fill.witness_sources,
                  [&](const Member& witness) { return witness.name == longest.name; });
    fill.database_sources.insert(fill.database_sources.begin(), position.standby);
    nodes.call(longest, fill, timeout, [](const Result<SynchronizeResponse>&) {});
  };
  auto on_source_status = [=, &nodes](const Result<HostStatus>& host) {
    const StreamStatus* status = find_stream_status(host);
    if (status &&
        (status->start_lsn > position.segment_lsn || status->flush_lsn <= position.end_lsn))
      nodes.get_host_status(longest, request.base.stream, timeout, on_longest_status);
  };
  nodes.get_host_status(source, request.base.stream, timeout, on_source_status);
}

}  // namespace walwitness::postgres
