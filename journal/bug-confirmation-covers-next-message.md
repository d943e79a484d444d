# A deposed primary answered the statement after a `PQprepare`

**Found by** an independent model-run test of PostgreSQL's protocol.

**Symptom.** In a transaction block, a client sent Parse and Sync. After a failover, its next statement returned a stale row, however
much later it came.

**Cause.** A held reply that lasts until ReadyForQuery is confirmed there. The server has by then reset `MessageContext`, which
the module takes for the start of the next message. So it credited the confirmation to a message that had not arrived.

**Fix.** Only a statement's hook, which always runs within a message, can start a confirmation that covers that message. One that a
reply starts covers only the replies so far. Resetting the state at ReadyForQuery would have left other sends between messages.

**Test.** `test_confirmation_for_sync_does_not_cover_the_next_message`.

**Cost.** The message after such a Sync takes the round trip that it had skipped. So does a statement that follows a held reply's
confirmation in the same message. Neither was measured.
