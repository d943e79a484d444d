/// Keeps a primary that subscribes to another server from reporting a position to its publisher
/// which the witness lacks, and from changing the publisher's slots once it is deposed.
#pragma once

namespace walwitness::postgres_module {

/// Call before each commit on a primary. A worker reports the position that it has read from its
/// replication origin, which after a restart can be that of an unconfirmed commit, so this raises
/// the errors of `require_protection` in a worker. It also wraps the worker's connection, because
/// its reports, COMMIT PREPARED and ROLLBACK PREPARED pass no hook of the server.
void protect_subscription_worker();

}  // namespace walwitness::postgres_module
