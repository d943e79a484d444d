# A deposed primary answered the input of an open COPY

**Found by** an independent model-run test of PostgreSQL's clients.

**Symptom.** A `COPY FROM STDIN` began before a failover. Rows sent after it got unique and foreign key violations that the new primary's data contradicted.

**Cause.** A confirmation covers one protocol message, and ended with the reset of `MessageContext`. COPY reads its messages without that reset.

**Fix.** After CopyInResponse, each notice, the error and the end of the statement take a new confirmation. The last precedes the commit, so its failure
commits nothing, and it covers deferred constraints and later statements of the same query. Ending the confirmation only at CopyInResponse would not do: a
trigger's query confirms again, and that would cover all later rows. Besides the main loop, only COPY, a WAL sender and the login read from the client (`pq_startmsgread`).

**Test.** `test_postgres_copy_input.py`.

**Cost.** One more round trip per `COPY FROM STDIN`, and one per notice that it raises.
