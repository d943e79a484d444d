# walkv stored quotes, and logged a command that stopped older replicas

**Found by** an independent model-run test of the clients, which compared replies with Redis 7.0.

**Inline commands.** `MSET city "New York" state "New Jersey"` from `redis-cli --pipe` stored three wrong pairs and answered OK,
because the parser split at white space only. It now applies Redis's rules for quotes and escapes, and closes the connection at
an unbalanced quote. Two smaller differences are fixed too: `SCAN MATCH` used `fnmatch`, which differs at `[!a]`, reversed ranges and
NUL bytes; and `EXEC x` committed instead of aborting. A client that half-closes its socket can still miss replies. That is an unknown
outcome, like any closed connection, and no wrong answer.

A later comparison found ranges such as `[a-\xff]` different. Redis compares C's `char`, which is signed on x86-64, so that range holds
0xff and 0 to `a` there. `walkv` compared unsigned bytes, and now compares `char` too.

**`CLIENT` inside `MULTI`.** A transaction was logged with all of its commands, and 0.1.0 does not know `CLIENT`. During a rolling
upgrade, one such transaction made every older replica exit, at each start. The primary now logs `SELECT 0` in its place, which has
the same reply and no effect. A malformed `CLIENT` aborts the transaction. Logs that already hold the command still apply.

**Tests.** `RequestParserTest.UnquotesInlineArguments`, `PatternTest.MatchesAsRedisDoes`, `test_inline_arguments_can_be_quoted`,
`test_malformed_command_aborts_a_transaction` and `test_previous_replica_applies_a_transaction_with_client_commands`.

**Cost.** An inline command whose quotes were meant literally must now escape them.
