/// Lets a successor finish the initial synchronization of a subscribed table. The server's worker
/// drops its slot on the publisher before it commits the state that no longer needs the slot.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Call when a worker has stopped streaming, which precedes the drop. Commits that state if it is
/// pending.
void commit_finished_synchronization();

/// Call before a worker starts to stream. An apply worker drops the slots that a failure between
/// that commit and the drop has left on the publisher.
void drop_finished_synchronization_slots(WalReceiverConn* connection);

}  // namespace walwitness::postgres_module
