/// Takes the wakeups of waiting commits out of the WAL sender.
///
/// The sender holds SyncRepLock while it sets the latch of each commit that it releases, which is a
/// system call if that process sleeps on its latch. Every commit needs the lock before and after
/// its wait. So the commits of one local flush form a group. Only its leader sleeps on the latch;
/// the members sleep on a futex, and are woken with one call outside the lock.
///
/// Groups decide only when a process wakes, never whether its commit is confirmed. They need no
/// code in the sender, which lacks the module under `session_preload_libraries`.
#pragma once

namespace walwitness::postgres_module {

enum class GroupSleepResult { kNoGroup, kWoken, kTimedOut };

/// Sleeps as a member of a group that covers the caller's commit, if there is one. A signal ends
/// the sleep too. After `kTimedOut` the caller must sleep on its latch, because the leader may be
/// stopped. Requires that the process is in the server's queue, or was released from it.
GroupSleepResult sleep_in_wait_group();

/// Lets the other commits of the last local flush rely on the caller, which must then sleep on its
/// latch.
void open_wait_group();

/// Call when the wait that followed `open_wait_group` ends, for any reason. Wakes the members of
/// that group, and of any other whose leader is released but has not run yet.
void close_wait_groups();

}  // namespace walwitness::postgres_module
