/// Makes clients that choose a server, as with `target_session_attrs=read-write`, skip a primary
/// that cannot confirm its term. A new session is only reported as read-only: its statements wait
/// for the witness as in any other session.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Wraps the server's function that sends protocol messages.
void install_routing_hooks();

/// Whether `statement` is `SHOW transaction_read_only`, which must return `on`.
bool must_show_read_only(const Node* statement);

}  // namespace walwitness::postgres_module
