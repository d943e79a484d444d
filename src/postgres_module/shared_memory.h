#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Attaches all shared objects: at the server's start if the module is in
/// `shared_preload_libraries`, and otherwise now, from the server's reserve. The lock table grows
/// into that reserve, so a later allocation could fail. Raises an error if it already has.
void install_shared_memory();

/// Returns the shared object `name`, which the first process passes to `initialize`.
template <typename Object, typename Initializer>
Object* attach_shared_memory(const char* name, Initializer initialize) {
  bool is_initialized = false;
  LWLockAcquire(AddinShmemInitLock, LW_EXCLUSIVE);
  auto* object = static_cast<Object*>(ShmemInitStruct(name, sizeof(Object), &is_initialized));
  if (!is_initialized) initialize(*object);
  LWLockRelease(AddinShmemInitLock);
  return object;
}

/// Has `MaxBackends` entries, whose `st_appname` is terminated even during an update. The server's
/// accessors allocate, which can raise an error.
inline const volatile PgBackendStatus* get_status_array() {
#if PG_VERSION_NUM >= 170000
  return MyBEEntry - MyProcNumber;
#else
  return MyBEEntry - (MyBackendId - 1);
#endif
}

/// Sets `value` to `minimum` unless it is higher.
inline void raise_atomic_value(pg_atomic_uint64* value, uint64 minimum) {
  uint64 current = pg_atomic_read_u64(value);
  while (current < minimum && !pg_atomic_compare_exchange_u64(value, &current, minimum)) {
  }
}

}  // namespace walwitness::postgres_module
