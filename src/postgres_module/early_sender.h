/// The parallel flush: the WAL sender of a witness that asks for it sends WAL from the buffers,
/// while the server flushes it. The server still handles replies, slots, timeouts and the release
/// of commits, and sends whatever this file has not. See journal/parallel-flush.md.
#pragma once

namespace walwitness::postgres_module {

/// Requires `shared_preload_libraries`.
void attach_early_sender_state();

/// Call once, in a WAL sender, before `install_sender_hooks`.
void install_early_sender_hooks();

/// Call just before a commit record is inserted. No hook runs between the insertion and the flush,
/// so the senders are woken first, and poll for the record.
void request_early_send();

}  // namespace walwitness::postgres_module
