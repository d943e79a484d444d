/// Keeps a primary's WAL senders from sending log that the witness has not confirmed: physical WAL,
/// decoded changes, the positions in keepalives, and the snapshot of a new logical slot. A WAL
/// sender has the module only through `shared_preload_libraries`.
#pragma once

namespace walwitness::postgres_module {

/// Wraps the server's functions that send protocol messages. Call it in a WAL sender.
void install_sender_hooks();

}  // namespace walwitness::postgres_module
