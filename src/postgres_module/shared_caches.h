#pragma once

#include "postgres_module/term_state.h"

namespace walwitness::postgres_module {

/// Lies in the padding of TermState, which the server allocates as a whole cache line of zeros
/// (ShmemAllocRaw). A new shared object would need memory that a running server can lack when its
/// module file is replaced, and every login would then fail.
struct SharedCaches {
  /// The highest argument of `record_confirmed_id`.
  pg_atomic_uint64 confirmed_id;
  /// The witness's role, as the last process that committed has read it from the catalogs.
  pg_atomic_uint32 witness_role;
  /// 1 once the primary has found no tablespace with files but without its marker.
  pg_atomic_uint32 has_complete_tablespaces;
  /// The newest ID after `skip_unlogged_ids`, or 0 until that has run on the primary.
  pg_atomic_uint64 start_id;
};

static_assert(sizeof(TermState) + sizeof(SharedCaches) <= PG_CACHE_LINE_SIZE);
static_assert(sizeof(TermState) % alignof(SharedCaches) == 0);

inline SharedCaches& get_shared_caches() {
  return *reinterpret_cast<SharedCaches*>(&get_term_state() + 1);
}

}  // namespace walwitness::postgres_module
