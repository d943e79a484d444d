/// What the sessions that need a confirmation of the term share with the witness's session.
#pragma once

#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {

/// Sessions with the previous release's module can use the same object.
struct TermState {
  pg_atomic_uint64 request_count;
  /// The term was current after each request up to this index was made.
  pg_atomic_uint64 confirmed_request_index;
  /// When a session last received a confirmation. No guarantee depends on it.
  pg_atomic_uint64 confirmation_time;
  pg_atomic_uint32 witness_session_count;
  ConditionVariable request_condition;
  ConditionVariable confirmation_condition;
};

inline TermState* shared_term_state = nullptr;

inline void attach_term_state() {
  shared_term_state = attach_shared_memory<TermState>("walwitness term v1", [](TermState& state) {
    pg_atomic_init_u64(&state.request_count, 0);
    pg_atomic_init_u64(&state.confirmed_request_index, 0);
    pg_atomic_init_u64(&state.confirmation_time, 0);
    pg_atomic_init_u32(&state.witness_session_count, 0);
    ConditionVariableInit(&state.request_condition);
    ConditionVariableInit(&state.confirmation_condition);
  });
}

inline TermState& get_term_state() {
  return *shared_term_state;
}

}  // namespace walwitness::postgres_module
