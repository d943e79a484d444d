#include <linux/futex.h>
#include <sys/syscall.h>

#include "postgres_module/wait_groups.h"
#include "postgres_module/wakeup.h"

namespace walwitness::postgres_module {
namespace {

/// The longest delay that a stopped leader can cause.
constexpr timespec kMemberTimeout{.tv_nsec = 20'000'000};
/// How much more log than its own a member may wait for. With 0, each commit below all leaders so
/// far would lead too, and their wakeups under the lock cost a third of the rate of 256 clients.
constexpr uint64 kMaxLeadBytes = 400'000;

/// A record's end is a multiple of 8, which leaves these bits of `WaitGroup::state` free.
constexpr uint32 kIsOpen = 1;
constexpr uint32 kHasMembers = 2;
constexpr uint32 kFlagMask = kIsOpen | kHasMembers;

/// LSNs are stored modulo 2^32. All zeros is a closed group.
struct WaitGroup {
  /// The futex: the leader's LSN and the flags, or 0.
  pg_atomic_uint32 state;
  /// The server's flush position when the group was opened. The witness is likely to confirm the
  /// log up to there at once. An outdated value costs only a wakeup.
  pg_atomic_uint32 end_lsn;
};

/// A commit that can neither join nor open a group sleeps on its latch.
constexpr int kGroupCount = kWakeupPaddingBytes / sizeof(WaitGroup);

/// The group that this process leads, and its state without `kHasMembers`.
WaitGroup* own_group = nullptr;
uint32 own_state = 0;

WaitGroup& get_group(int index) {
  return static_cast<WaitGroup*>(get_wakeup_padding())[index];
}

bool is_at_or_before(uint64 left_lsn, uint64 right_lsn) {
  return static_cast<int32>(right_lsn - left_lsn) >= 0;
}

bool is_open_at_or_before(uint32 state, XLogRecPtr lsn) {
  return state != 0 && is_at_or_before(state & ~kFlagMask, lsn);
}

/// Does nothing if another process has closed the group that had `state`.
void close_group(WaitGroup& group, uint32 state) {
  const uint32 identity = state | kHasMembers;
  while (!pg_atomic_compare_exchange_u32(&group.state, &state, 0)) {
    if ((state | kHasMembers) != identity) return;
  }
  if ((state & kHasMembers) != 0) syscall(SYS_futex, &group.state, FUTEX_WAKE, PG_INT32_MAX);
}

}  // namespace

GroupSleepResult sleep_in_wait_group() {
  const volatile PGPROC* process = MyProc;
  const XLogRecPtr lsn = process->waitLSN;
  // Of the groups that cover `lsn`, the one that the server releases first.
  pg_atomic_uint32* futex = nullptr;
  uint32 state = 0;
  XLogRecPtr max_leader_lsn = lsn + kMaxLeadBytes;
  for (int index = 0; index < kGroupCount; ++index) {
    WaitGroup& group = get_group(index);
    const uint32 group_state = pg_atomic_read_u32(&group.state);
    if (is_open_at_or_before(group_state, max_leader_lsn) &&
        is_at_or_before(lsn, pg_atomic_read_u32(&group.end_lsn))) {
      futex = &group.state;
      state = group_state;
      max_leader_lsn = group_state & ~kFlagMask;
    }
  }
  if (futex == nullptr) return GroupSleepResult::kNoGroup;
  const uint32 sleep_state = state | kHasMembers;
  // If this fails, another member has set the flag, or the futex call returns at once.
  pg_atomic_compare_exchange_u32(futex, &state, sleep_state);
  // The group can belong to a later flush, if that of `lsn` was closed during the search.
  if (process->syncRepState != SYNC_REP_WAITING) return GroupSleepResult::kWoken;
  pgstat_report_wait_start(WAIT_EVENT_SYNC_REP);
  const bool has_timed_out =
      syscall(SYS_futex, futex, FUTEX_WAIT, sleep_state, &kMemberTimeout) != 0 &&
      errno == ETIMEDOUT;
  pgstat_report_wait_end();
  return has_timed_out ? GroupSleepResult::kTimedOut : GroupSleepResult::kWoken;
}

void open_wait_group() {
  const auto end_lsn = static_cast<uint32>(GetFlushRecPtr(nullptr));
  own_state = (static_cast<uint32>(MyProc->waitLSN) & ~kFlagMask) | kIsOpen;
  for (int index = 0; index < kGroupCount && own_group == nullptr; ++index) {
    WaitGroup& group = get_group(index);
    uint32 state = pg_atomic_read_u32(&group.state);
    if (state != 0 || !pg_atomic_compare_exchange_u32(&group.state, &state, own_state)) continue;
    pg_atomic_write_u32(&group.end_lsn, end_lsn);
    own_group = &group;
  }
}

void close_wait_groups() {
  if (own_group != nullptr) close_group(*own_group, own_state);
  own_group = nullptr;
  const volatile WalSndCtlData* control = WalSndCtl;
  const XLogRecPtr released_lsn = control->lsn[SYNC_REP_WAIT_FLUSH];
  for (int index = 0; index < kGroupCount; ++index) {
    const uint32 state = pg_atomic_read_u32(&get_group(index).state);
    if (is_open_at_or_before(state, released_lsn)) close_group(get_group(index), state);
  }
}

}  // namespace walwitness::postgres_module
