# A shutdown sent the CommandComplete of a dropped commit

An independent model-run test of the clients ran postgres.js 3.4.7 through a switchover. The driver reported 17 to 32 inserts as done that the successor lacked.

**Cause.** In the extended protocol, CommandComplete precedes the commit. It normally stays in the server's send buffer until ReadyForQuery. A shutdown's
last message flushed that buffer while the commit waited for the witness, and this driver completes a statement at CommandComplete.

**Fix.** The module tracks whether the buffer has such a message. If so, a session that a shutdown or a commit's timeout ends sends nothing more.
`test_postgres_early_completion.py` shows it, before and during the commit.

**Limit.** PostgreSQL still sends the message early after a client's Flush, a notice or an error, or when a pipeline fills the buffer. The protocol makes
only ReadyForQuery a proof of the commit.

**Cost.** Such a session gets the end of its connection without the shutdown's message.
