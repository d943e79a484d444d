# A pipeline's timeout was reported for the wrong statement

An independent model-run test of the PostgreSQL module found it. For `INSERT; UPDATE` with a timeout in the `UPDATE`, a healthy primary
sent the error in place of the first result. The client also missed that the second statement was prepared.

A timeout is never held, and the replies before it were unconfirmed, so the module dropped them. If they hold more than the failing
statement's rows, it now buffers the error too, and tries for 1 s after the abort to confirm the term. Only if that fails does it
drop them. Holding the error like any other would make a cancel wait for an unreachable witness.

The first version let a cancel end that wait, and failed one run of its test: the server sends each cancel as two signals.

Tests: `test_timeout_on_a_current_primary_follows_the_earlier_replies`, and `test_postgres_healthy_replies.py`, which compares the
replies to seeded protocol sequences with those of an administrative session. Such an error arrives up to 1 s later without a witness.

**Cost.** Such an error takes one more round trip to the witness, which was not measured, and up to 1 s without one.
