#include "postgres_module/wakeup.h"

#include "postgres_module/term_state.h"

namespace walwitness::postgres_module {
namespace {

constexpr uint64 kSlotCount = 2048;

struct WakeupState {
  /// While it is 0, sessions sleep on `confirmation_condition` instead of in `slots`.
  pg_atomic_uint32 waking_session_count;
  pg_atomic_uint64 woken_request_index;
  /// By request index modulo kSlotCount: the sleeping process's index in `allProcs` plus 1, or 0.
  pg_atomic_uint32 slots[kSlotCount];
};

static_assert(sizeof(WakeupState) + kWakeupPaddingBytes == CACHELINEALIGN(sizeof(WakeupState)));

WakeupState* shared_state = nullptr;

uint64 get_confirmed_index() {
  return pg_atomic_read_u64(&get_term_state().confirmed_request_index);
}

}  // namespace

void attach_wakeup_state() {
  shared_state = attach_shared_memory<WakeupState>("walwitness wakeup v1", [](WakeupState& state) {
    pg_atomic_init_u32(&state.waking_session_count, 0);
    pg_atomic_init_u64(&state.woken_request_index, 0);
    for (pg_atomic_uint32& slot : state.slots) pg_atomic_init_u32(&slot, 0);
  });
}

void* get_wakeup_padding() {
  return shared_state + 1;
}

void count_waking_session(int difference) {
  pg_atomic_add_fetch_u32(&shared_state->waking_session_count, difference);
}

void sleep_until_confirmed(uint64 request_index, long timeout_ms) {
  WakeupState& state = *shared_state;
  pg_atomic_uint32* slot = &state.slots[request_index % kSlotCount];
  auto own_value = static_cast<uint32>(MyProc - ProcGlobal->allProcs + 1);
  uint32 free_value = 0;
  const bool has_slot = pg_atomic_read_u32(&state.waking_session_count) > 0 &&
                        pg_atomic_compare_exchange_u32(slot, &free_value, own_value);
  if (!has_slot) ConditionVariablePrepareToSleep(&get_term_state().confirmation_condition);
  // Both registrations are barriers, so a confirmation is either seen here or finds this process.
  if (get_confirmed_index() < request_index) {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, timeout_ms,
              PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
  }
  if (has_slot) {
    pg_atomic_compare_exchange_u32(slot, &own_value, 0);
    wake_confirmed_sessions();
  } else {
    ConditionVariableCancelSleep();
  }
  CHECK_FOR_INTERRUPTS();
}

void wake_confirmed_sessions() {
  WakeupState& state = *shared_state;
  const uint64 confirmed_index = get_confirmed_index();
  if (confirmed_index > kSlotCount) {
    raise_atomic_value(&state.woken_request_index, confirmed_index - kSlotCount);
  }
  uint64 index = pg_atomic_read_u64(&state.woken_request_index);
  while (index < confirmed_index) {
    if (!pg_atomic_compare_exchange_u64(&state.woken_request_index, &index, index + 1)) continue;
    const uint32 value = pg_atomic_exchange_u32(&state.slots[++index % kSlotCount], 0);
    if (value != 0) SetLatch(&ProcGlobal->allProcs[value - 1].procLatch);
  }
}

}  // namespace walwitness::postgres_module
