/// What walwitness.so and the agent agree on. Depends on neither's other headers.
#pragma once

namespace walwitness::postgres {

/// An archive barrier expires this long after its modification time. Longer than a controller's
/// round, which renews the barrier at its start.
inline constexpr int kBarrierLeaseSeconds = 300;

}  // namespace walwitness::postgres
