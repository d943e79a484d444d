/// Keeps query cancellation and backend termination from ending the wait for synchronous
/// replication. That wait reads `QueryCancelPending` and `ProcDiePending` directly and ignores
/// `HOLD_INTERRUPTS`, so the signals are intercepted before their handlers set those flags.
#pragma once

namespace walwitness::postgres_module {

/// Defers SIGINT and SIGTERM, except a SIGTERM from the postmaster, which means shutdown. Raises
/// the error of a signal that arrived earlier, so call it while the transaction can still abort.
void defer_interrupts();

/// Ends the deferral and delivers a deferred SIGTERM. A deferred SIGINT stays deferred, because its
/// error would tell the client that a committed transaction has failed.
void resume_interrupts();

/// Raises the error of a deferred SIGINT if the client's statement that it targeted is still
/// running, such as a procedure that continues after COMMIT. Otherwise discards the signal.
void deliver_deferred_cancel();

}  // namespace walwitness::postgres_module
