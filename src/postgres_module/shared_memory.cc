#include "postgres_module/shared_memory.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/early_sender.h"
#include "postgres_module/replay.h"
#include "postgres_module/term_state.h"
#include "postgres_module/wakeup.h"
#include "postgres_module/wal_decompression.h"

namespace walwitness::postgres_module {
namespace {

/// An upper bound for all objects.
constexpr Size kRequestBytes = Size{16} * 1024;

shmem_request_hook_type next_request = nullptr;
shmem_startup_hook_type next_startup = nullptr;

void attach_objects() {
  // The largest comes first, so that a failure wastes nothing.
  attach_wakeup_state();
  attach_confirmation_state();
  attach_replay_state();
  attach_term_state();
}

void request_memory() {
  if (next_request != nullptr) next_request();
  RequestAddinShmemSpace(kRequestBytes);
}

/// The postmaster also calls this when it has replaced the shared memory after a crash.
void handle_startup() {
  if (next_startup != nullptr) next_startup();
  attach_objects();
  // No WAL receiver or physical WAL sender loads the module from session_preload_libraries.
  attach_decompression_state();
  attach_early_sender_state();
}

void add_error_hint(void* /*argument*/) {
  errhint(
      "An overflow of the lock table uses up the server's spare shared memory. Restart the "
      "server before it loads walwitness.");
}

}  // namespace

void install_shared_memory() {
  if (process_shared_preload_libraries_in_progress) {
    next_request = shmem_request_hook;
    shmem_request_hook = request_memory;
    next_startup = shmem_startup_hook;
    shmem_startup_hook = handle_startup;
    return;
  }
  ErrorContextCallback context{.previous = error_context_stack, .callback = add_error_hint};
  error_context_stack = &context;
  attach_objects();
  error_context_stack = context.previous;
}

}  // namespace walwitness::postgres_module
