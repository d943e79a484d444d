/// Wakes the sessions whose requests are confirmed. A condition variable would also wake the
/// others, and all from one process, which limits a server to about 50,000 reads/s. Here each
/// session that wakes helps with the rest.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

void attach_wakeup_state();

/// The server allocates whole cache lines of zeros. The rest of this state's last line belongs to
/// wait_groups.h, because a running server can lack the memory for a new object.
inline constexpr size_t kWakeupPaddingBytes = 112;
void* get_wakeup_padding();

/// Call in the witness's session when it starts and when it ends.
void count_waking_session(int difference);

/// Sleeps until request `request_index` may be confirmed, at most for `timeout_ms`. Raises the
/// error of an interrupt.
void sleep_until_confirmed(uint64 request_index, long timeout_ms);

/// Returns once a process has begun to wake each session whose request is confirmed.
void wake_confirmed_sessions();

}  // namespace walwitness::postgres_module
