# A shutdown sent the CommandComplete of a dropped commit

An independent model-run test of the clients ran postgres.js 3.4.7 through a switchover. The driver reported 17 to 32 inserts as done that the successor lacked.

**Cause.** In the extended protocol, CommandComplete precedes the commit. It normally stays in the server's send buffer until ReadyForQuery. A shutdown's
last message flushed that buffer while the commit waited for the witness, and this driver completes a statement at CommandComplete.

**Fix.** The module tracks whether the buffer has such a message. If so, a session that a shutdown ends, or that ends in any way during its commit, sends nothing more.
An independent model-run test of a first version, for shutdowns only, lost 32 of 32 rows by terminating commits that waited for an active standby, and still got the
rows of `RETURNING` in the simple protocol. Both are covered now.
`test_postgres_early_completion.py` shows it, before and during the commit.

**Limit.** PostgreSQL still sends the message early after a client's Flush, a notice or an error, or when a pipeline fills the buffer. The protocol makes
only ReadyForQuery a proof of the commit, and an error must reach the client. The `cancel` case of
`test_aborted_wait_for_a_standby_sends_no_completion` is expected to fail. Holding every CommandComplete in the module instead would drop it before an error,
which changes the replies of a healthy primary.

**Cost.** Such a session gets the end of its connection without the shutdown's message.
