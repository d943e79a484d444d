/// What the witness and walwitness.so agree on. Depends on neither's other headers.
#pragma once

#include <cstdint>

namespace walwitness::postgres {

/// Set in the end of log that a witness sends to a standby, once it has confirmed that its term was
/// current after that standby connected. Log positions are multiples of 8, so no other sender sets
/// it.
inline constexpr uint64_t kConfirmedEndFlag = 1;

}  // namespace walwitness::postgres
