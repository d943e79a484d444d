#pragma once

#include "tools/bench/synthetic_primary.h"
#include "tools/bench/synthetic_replica.h"

/// The peers of a ProbeServer at `address`. A stream's log is the bare bytes of a PayloadSequence.
namespace walwitness::bench {

std::unique_ptr<SyntheticPrimary> create_probe_primary(EventLoop& loop, SyntheticStream& stream,
                                                       const std::string& address,
                                                       uint32_t stream_index,
                                                       Duration send_interval);
/// The replica connects at once, and cannot go offline.
std::unique_ptr<SyntheticReplica> create_probe_replica(EventLoop& loop,
                                                       const SyntheticStream& stream,
                                                       const std::string& address,
                                                       uint32_t stream_index);

}  // namespace walwitness::bench
