# Design review

## Problem

The simulator runs the protocol, but not the real loops, threads, TLS or the etcd client, and its
peers follow the protocol. This review read that code and the limits around it, and asked of each
part: can it lose a commit, stall or crash a log host, or let one stream harm another? Each pass was done
by a model that had written none of the code that it read.

No pass found a way to lose an acknowledged commit after one failure, except through an
[asynchronous primary](asynchronous-primary.md). None found a way to read another stream or to disclose a secret, or a
stale reply beyond the documented ones. Nearly every defect of the first two passes was a stall or an unbounded
resource. [The last section](#what-was-read) says what each pass read, and "pass" below refers to it.
[test-changes.md](test-changes.md) has the reviews of changed tests. A defect that is "not fixed" was so at its pass.

## Disks that hang or fail

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 1, 2 | A write that never completes stopped all streams of the device for good. The witness kept sending keepalives, so no controller acted | The journal reports a stall after 5 s. The host reports those streams as stale, and refuses claims and reads | `ReplacesWitnessWhoseDiskHangs`, `TermContinuesIfStalledDiskRecoversBeforeItsReplacement` |
| 1, 2 | The same on a primary's disk | The node stops after 30 s | `PromotesReplicaIfDiskOfPrimaryHangs` |
| 1, 2 | `EMFILE` counted as an I/O error. It failed the journal while a segment was prepared, and marked intact log as damaged when an index was loaded | It is `kUnavailable`, which both paths retry. Request connections get at most a quarter of the descriptors | `DescriptorExhaustionIsNotAnIoError`, and the flood test |
| 1, 2 | Since batches are written on the journal's thread, a hung device was reported but never logged: the timer that logs cannot run | The thread that first observes the stall logs it | `LogsStallOfBlockingWriteOnceAndThenItsEnd` |
| 5 | With the newest segment file missing, `journal export` wrote 195 KiB of a 7.6 MiB log and a manifest, and exited with 0 | It writes what is left, marks the manifest and fails | `test_export_fails_if_the_end_of_the_log_is_lost` |
| 6 | A lost run list made a former head the head again. A backfill had extended it, so `Seal` reported an end inside a record. The end of the next term can come from a damaged witness too | A backfill [never extends a former head](recovery.md#a-lost-truncation) | `FormerHeadEndsAtARecordBoundaryAfterBackfill` |

Options for the stalled device:

| Option | Outcome |
|---|---|
| Fail the device, as after an I/O error | Final: without a spare host or a controller, a pause of 5 s would become an outage until a restart. Chosen only for database nodes, whose process is restarted |
| Withhold keepalives | Controllers act on the host's report, which would still say `serving` |
| Change only the report | Chosen. If the device recovers first, the term continues |

For asynchronous writes the stall is measured in timer ticks, so a paused process does not see one.
A blocking write stops the timer, so its stall is measured in elapsed time.

Not fixed:

- A log host that is frozen for `--stall-timeout` during a blocking write can report a stall just
  after it wakes. That can cost a needless move of its streams.
- `EMFILE` still fails a journal in one rare step: evicting a segment for a larger manifest.
- The simulator injects no hanging disk; only the controller's tests do.
- A failed checkpoint counts as a disk problem until a retry completes. If the log is full and that retry takes
  longer than `stall_timeout`, a primary that was about to recover is replaced. Clearing the error earlier would
  hide a full disk, on which every retry advances for a while.
- An export cannot tell erased last writes from a crash, because it has no watermark.
- During a large catch-up the journal changes from blocking to asynchronous writes. With a counter added,
  `ThreadingTest` made that change, but simulator seeds 1 to 300 did not. The
  [promise check](promise-check.md#what-the-runs-reached) makes it under faults.

| Defect | Evidence | Possible fix |
|---|---|---|
| With `--io-backend io_uring`, `EAGAIN` from a file read or write fails the journal. It can occur on a blocking descriptor, as reported for liburing and, on XFS, by TigerBeetle | By reading. The default, epoll, uses blocking calls | Resubmit a bounded number of times |

Wrong suspicions:

- Stream metadata cannot reach the `CHECK` on its size: the limits of its parts sum to less.
- Short reads and writes, `EINTR`, and a cancelled or ended multishot poll are handled in both drivers.
- A blocking write holds no lock that a shard or the control loop takes, and its completion takes the
  same path as an asynchronous one, with the watermark before the acknowledgements.
- A segment whose index is written in parts stays pinned, and is recorded as closed after the last.

| Suspicion | Why |
|---|---|
| A slow disk, a checkpoint or overload causes a stall failover | Any advance of `flush_lsn`, or of the checkpoint that the log waits for, restarts the count. A log that replicas pin is reported as retention |
| A stall failover is unsafe, or repeats without end | It is an ordinary promotion, behind the backoff for timeouts, and a replica with a disk problem is refused |

## Unbounded resources

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 1, 2 | Loops wrote the log themselves, so a full pipe on standard error stopped them. Any client can cause log lines | Servers log through a bounded queue that drops and counts the oldest lines. A line has at most 8 KiB | `LoggingTest`, `test_connection_flood_with_few_descriptors_and_unread_log` |
| 1, 2 | One node record could stop every controller. With a callback, nlohmann's parser is quadratic in the objects of an array: 0.12 s for 32 KiB, 0.32 s for 64 KiB and 1.84 s for 128 KiB, and etcd accepts 1.5 MiB | A node record has at most 4 KiB | `RefusesOversizedNodeRecordBeforeParsingIt` |
| 1, 2 | Each connection could request 256 MiB of log before its send queue was checked, and closing it cancelled nothing | Unanswered reads count against the connection's 16 MiB. A database certificate has 16 connections, and a stream 512 reads | `ServerStopsReadingWhileLargeReadsAreUnanswered`, `LimitsTheConnectionsOfOneDatabaseCertificate`, `LimitsTheReadsThatClosedConnectionsLeaveBehind` |
| 1, 2 | The credit window counts payload, but a one-byte payload pins a receive buffer of up to 512 KiB | Payloads are copied while other bytes outweigh them | `PayloadPackerTest` |
| 1, 2 | A controller shares one connection per address. One unknown or oversized message closed it, and failed the reconfigurations of other streams | Such a message fails only its own call | `UnknownRequestFailsOnlyItsCall`, `OversizedRequestOrResponseFailsOnlyItsCall` |
| 1, 2 | A database node's error message, of up to 4 MiB, became part of its host's status. That status then exceeded a frame, and the whole host looked silent | A peer's message is cut to 4 KiB, and to 1 KiB in a status | `TruncatesErrorMessageOfPeer` |
| 1, 2 | While a name server was silent, each reconnection queued a lookup, and all of them ran before the one that was still needed | A queued lookup is skipped once its connection is destroyed | `SkipsQueuedLookupsOfDestroyedConnections` |
| 1, 2 | `walkv` buffered without a limit the replies that wait behind an uncommitted write | At 4 MiB the connection's requests wait | `test_replies_behind_an_uncommitted_write_pause_the_connection` |
| 3 | A deeply nested value in a Patroni key overflowed the stack. Controllers parse one such key, which Patroni's etcd user can write | The registry's parser with its depth limit, and at most 64 KiB | `TreatsDeeplyNestedSettingsAsMalformed` |
| 3 | Closing a connection cancels nothing. After a timeout, a statement kept its backend for 60 s, and the witness's check without a limit, while each retry opened another | `client_connection_check_interval` | `test_detach_refuses_promotions_before_it_changes_the_primary` |
| 3 | Queued handshake steps ran after their connection was destroyed, each with its name lookup. The native connections had the same defect | The worker holds a weak reference | `SkipsQueuedHandshakesOfDestroyedConnections` |

Not fixed:

- Name resolution has four threads per loop, and a lookup that has started cannot be cancelled. A name
  server that does not answer delays every new connection by name, and so a failover. Numeric
  addresses avoid that.
- A host's status must fit in one frame of 4 MiB. Beyond that, polls fail with `limit_exceeded`.
- A database node can still fill [etcd's quota](access-control.md#etcds-quota) on purpose. Commits
  continue, failover stops.
- A failure to create a worker thread ends the process.
- Each `Append` frame costs a queue entry until it is in a batch, so a window of one-byte frames
  takes about 100 times its size while a device is stalled or full.

## Caps and forwarding

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 6 | With no active slot, `cap_lsn` was unlimited. Writes waited, but each new term that kept the primary committed them: 424 records in one move, with no replica to take over. So the log that a primary keeps for resyncing slots was bounded only per term | `cap_lsn` is 0 until a slot is active. Writes resume with the next acknowledgement, at most one keepalive interval later | `NewTermsCommitNoWritesThatArriveWhileNoReplicaIsActive` |

With this fix and that of the [former head](#disks-that-hang-or-fail), seeds 1 to 2,000 and 10 slot faults of the
promise check passed. The simulator still detects the mutations `last_replica_retention`, `prepared_removal` and
`witness_history_truncation`; the others were not run.

Not fixed:

- A new term acknowledges waiting commits although no replica can take over: the writes that a native primary had
  already accepted, and, by reading, all that the witness has stored for PostgreSQL. They have both copies.

Wrong suspicions, and what was found correct:

- Delayed forwarding cannot strand committed log: its timer runs the same update as a commit.
- No buffer is overwritten while a forwarder refers to it: each reuse requires the only reference.
- A forwarder's queues are bounded. Output counts as queued until the forwarder reports it sent, and input pauses at 64
  KiB.
- An offloaded connection is destroyed on its forwarder, also if the session ends during the move, or after the threads
  have stopped.

| Suspicion | Why |
|---|---|
| A large or compressed record deadlocks at `cap_lsn` | The test applies to a record's start, in stored bytes. The witness admits a begun record once the replicas have the log before it, and the cap is at least 1 KiB |
| `cap_lsn` breaks users of the library | `LogWriter::is_full` is unchanged. `DatabaseNode::is_full` has more causes, and `handle_space_available` follows each. A database that ignores it can still append |
| Dropped uncommitted log is acknowledged when its positions are reused | `abandon_records` precedes the new term's writer |

## Write groups, blocks and overload

Pass 9 found no defect in these. Found correct, by reading:

- A group becomes durable only after all of its writes, and lanes acknowledge only that prefix. Recovery ends at the
  first torn batch above it.
- A lane that cannot stage sets `is_waiting` under the sequencer's lock. A log that has used its share of a group has a
  pending batch, whose completion wakes the lane.
- A group with more than `IOV_MAX` batches is written in several calls.
- A write is refused before it reaches the writer's buffer, so a refused write is never applied.
- The position of a block's payload lies strictly inside the block's record, so a truncation at a record boundary fails
  exactly the writes that it drops. The applier delivers a whole block in one call, so no checkpoint splits it.

## Data races

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 1, 2 | The writer reused a buffer after a relaxed load of its reference count. On ARM, that can overtake the reads of a `LogStore` on another thread | An acquire fence | None: x86 cannot show it |
| 7 | ThreadSanitizer reported the reuse of a forwarder's receive buffer in every run. The reuse is ordered by a fence, which it does not model, but such reports would hide real races | `Buffer::is_unique` holds the fence that two callers had repeated, and under ThreadSanitizer an acquire operation | The runs below: four reports each before, none after |

The preset `thread-sanitize` builds with `-fsanitize=thread` and without jemalloc. With the blocking
write path, it ran the unit tests that use threads, the TLS, rolling restart and retention tests (15),
and 6 s of `walwitness-bench witness` with three shards and a catch-up: with blocking writes on each
I/O backend, and with TLS and two writes in flight.

- The only report came from every server at a clean exit: the logger was freed after the logging
  thread had used it. That is no race. The thread had released its reference, but inside spdlog,
  which is not instrumented. The thread is now joined first, so no suppression is needed.
- One rolling restart timed out because the lab's etcd members could not connect to each other. The
  proxy read `/proc/net/tcp` once for each of their connections, which took 0.08 to 0.24 s with 20,000
  sockets on the machine, and etcd dials again after 5 s. A queue that never drained is the probable
  cause; it was not reproduced. One read now serves all waiting connections.

A log host under ThreadSanitizer, with TLS, four shards and two forwarders, served 12 streams at 10,000 commits/s while
six streams had a replica offline for 3 s. On each I/O backend, one run completed and verified the replicas' log, and
one received SIGHUP and then SIGTERM under load. All four exited with 0. The 77 tests of TLS and of PostgreSQL's
protocol, replication, timelines and standby reads also passed without a report.

ThreadSanitizer does not model the kernel's accesses through io_uring, and CI does not repeat these runs.

## etcd

Each check for a rollback can refuse a failover, so pass 4 looked above all for false refusals.

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 4 | etcd 3.6.0 and 3.5.28 give a member's status only to the root role, until a change of May 2026. Each write of a stream record waits for a status, so no controller could have failed over, and no log host could have started after a reboot | After a refusal, the header of a read supplies the cluster ID and the revision. The Raft index is then not checked | `DeniedStatusStopsNeitherWritesNorDetection` |
| 4 | etcd 3.6 omits `error` from an error response. Every error would have looked like a proxy's page, so an expired token was never renewed | `code` also marks an error | `DecodesTheErrorsOfEveryGatewayVersion` |

Only etcd 3.4 was available. These two defects come from etcd's source and issues, and their tests
imitate the newer responses; nothing had run against 3.5 or 3.6.

We did not give controllers the root role instead, because they could then change every identity. Without
the Raft index, a restore with the old cluster token is noticed only by a process that kept running, or
by a command. The runbook's restore uses a new token.

These cannot cause a false rollback finding:

| Event | Why |
|---|---|
| Leader change, member replacement | They keep the cluster ID, and add Raft entries without revisions |
| A member restarts and reports a low index | It serves clients only once it has applied an entry of its own |
| A lagging or partitioned member | Its revision and index lag together. Only a linearizable read is compared with earlier revisions |
| Lease expiry, a transaction, compaction | Each takes one entry and at most one revision |

The check adds one or two round trips to one member before the claim, and again before the activation.
That was not measured by itself.

Not fixed:

- A log host can stop every failover by reporting a rollback, and so can an interrupted `registry recover`.
  Both raise an alert.

Wrong suspicions:

- A database node can register itself as a log host, or with another node's address. But controllers
  check the record's key, the name in each status and the role of the certificate.
- A compacted, restored or silent etcd watch restarts from a listing.

| Suspicion | Why |
|---|---|
| An expired etcd token fails a reconfiguration | The guarded write fails with `kUnavailable`, and `StreamUpdate` reads and writes again |

Hedged and batched writes, found correct by pass 9:

- Only a put that compares a nonzero `mod_revision` is hedged, so at most one copy applies. After a hedge, a failed
  comparison or an error is reported as `kTimeout`, which means an unknown outcome.
- etcd evaluates all nested comparisons before any write, and a batch has distinct keys. The watch accepts several
  events with one revision.

Not fixed: until a change of July 2026, etcd's quota check ignores nested transactions. A batch can therefore be applied
while the `NOSPACE` alarm is raised. Its reported outcome is still correct.

## TLS and certificates

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 1, 2 | TLS sessions never changed their key. RFC 8446 allows AES-GCM 2^24.5 records, under two hours at 60 MB/s | A key update after 2^24 records | `UpdatesTheKeyAfterMaxRecordsPerKey` |
| 5 | A renewal without `--host` replaced a certificate's hosts with the loopback names, which no peer dials | It keeps them | `RenewalKeepsHostsUnlessItNamesOthers` |
| 5 | A start or a reload accepted an expired certificate, or one of another CA | The process verifies its own chain first | `ReloadRefusesCertificateThatPeersWouldReject` |
| 5 | A certificate can outlive its CA, and the expiry alert watched only the certificate | The metric covers the chain | `ExpiryTimeIsThatOfTheAuthorityIfItExpiresFirst` |
| 5 | A leaked certificate could not be revoked | A [revocation list](access-control.md#revocation) | `test_revoked_certificate_is_refused_after_a_reload` |

Not fixed:

- A server whose certificate names another node starts, and retries its registration with etcd's
  "permission denied".
- The check of a process's own certificate ignores its extended key usage, so one that allows only one role fails at the
  first handshake in the other.
- The expiry metric does not cover another CA's revocation list.

| Defect | Evidence | Possible fix |
|---|---|---|
| The witness refuses a standby that presents a client certificate of another CA, although it uses none. `attach` keeps the standby's `sslcert` | libpq fails with `tlsv1 alert unknown ca` | Request no certificate on that port |

## Commands and metrics

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 5 | A data directory whose name is not UTF-8 made `promtool` reject the whole metrics page | Such bytes are replaced in the label | `test_any_data_directory_is_a_valid_label` |
| 5 | An advertised address without a port, and `--stall-timeout 0s`, were accepted | Refused | `test_invalid_server_flag` |
| 5 | A command exited with 0 although its output could not be written | It fails | `test_command_fails_if_its_output_cannot_be_written` |

`status --watch` and the log line of a failover worked, but had no integration test.

## PostgreSQL

### Connections

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 3 | `PGTARGETSESSIONATTRS=read-write` in an operator's shell made every standby unreachable, and `PGHOSTADDR` replaced the host of every node | The first is overridden, the second refused | `test_libpq_environment_selects_no_other_server` |
| 3 | libpq reads a host with a comma as a list, so one node's name could lead to several servers | Refused | `test_attach_refuses_wrong_nodes` |
| 3 | With Kerberos credentials, libpq prefers GSSAPI encryption to `sslmode`, and the check for buffered input knows only TLS | `gssencmode=disable` | None: the tests have no Kerberos server |
| 3 | `PGRES_BAD_RESPONSE` counted as success | It is an error | None |

Found correct:

- Every handshake step, with name resolution and the password file, runs on a worker. The socket is
  watched afresh after each, and the connection has its own timeout, since `PQconnectPoll` ignores
  `connect_timeout`.
- Results are read until the last, also after `COPY` and after an error.
- Users' text reaches SQL only through `quote_literal` or as a parameter, and conninfo only through
  `format_conninfo`. `expand_dbname` is off.
- No message of walwitness prints `primary_conninfo`, `restore_command` or a line of the users file.
- The io_uring driver renews a poll that lacks `IORING_CQE_F_MORE`, and enters the kernel in every iteration, which
  `IORING_SETUP_COOP_TASKRUN` needs. Setting `O_DIRECT` with `F_SETFL` keeps `O_DSYNC`.
- A repeated `SSL_write` has the same leading bytes, and `PQconsumeInput` precedes an asynchronous `PQgetCopyData`.

Not fixed:

- libpq tries a host's addresses in order within one timeout, so a first address that drops packets
  hides the others.
- `sslmode` defaults to `prefer`, which authenticates no server. It can be changed only by a detach and
  a new attach.
- A node with `log_statement = ddl` logs the `primary_conninfo` that is written to it. That has a secret
  only if the node's own value had `sslpassword`, or a `password` that a failed attach restores.
- A refused login is recognized by libpq's English text. Otherwise it is only retried sooner.
- The witness needs two free WAL senders to reconnect, because it checks the primary's incarnation over a
  second connection.

### The witness and the module

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 3 | The witness accepted `ANY 1 (walwitness_3)`, which the controller took for a detached node | One parser | `PrimarySettingsTest` |
| 4 | The lowest bit of the end of log tells a standby that the term is confirmed, because PostgreSQL's positions are even. But a batch can end at any byte, so a replaced witness could set it, and a restarted standby could read backward | The bit is cleared unless the term is confirmed | `OnlyAConfirmedEndHasTheFlag`, of the encoding alone |
| 4 | A handshake that the witness abandons in a network outage stays open on the primary, since `wal_sender_timeout` applies only to streaming. It counted as a second client with the witness's name, which forbids promotions | An idle session of the witness's role is not counted | `test_abandoned_handshake_of_the_witness_is_no_second_standby` |
| 7 | With `log_lock_waits` and `client_min_messages = log`, a deferred write waited for its confirmation inside the "still waiting" message, and that wait reset the latch. If the lock was granted meanwhile, the statement held it and slept with no timeout | The latch is set after a confirmation inside a message | `test_lock_that_is_granted_while_a_notice_is_held_is_not_missed` |

Found correct:

- The module waits or raises an error inside a message only while interrupts are allowed, and so never under a
  lightweight lock, in a critical section or after the commit record.
- A deferred write either has a commit record that the witness must flush, or confirms before it commits.
- The controller's and `rejoin`'s sessions are administrative. Patroni 3.0.2 calls functions outside the status list
  only for logical slots, Citus, bootstrap and `synchronous_mode`.

Pass 9 found these correct, for two witnesses and for a write that overlaps its confirmation:

- With `ANY 1`, `SyncRepReleaseWaiters` takes the highest flush position of the senders whose own process has loaded a
  list with their name. A reload alone therefore excludes no witness. The fence drops the slot, which ends the sender,
  and writes the barrier afterwards.
- The list records its revision before any slot changes, so a delayed call cannot restore a dropped witness.
- The term exchange checks the witness's slot after each reply, so a dropped witness confirms no read.
- The end of the log is lowered to a witness's only if every listed witness is sealed and current, and then to the
  highest. No standby can hold more, although a witness forwards all that it has stored.
- An overlapped write's reply or error is held until its request is confirmed. Only then do the transaction's later
  writes rely on it.

### Skipped timeline IDs

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 9 | A standby whose fetch of history files was interrupted gets a file that lists each skipped ID as an empty ancestor. `find_timeline_divergence` compared entries by index, so that standby seemed to have left the stream's history, and its promotion failed | The comparison ignores empty timelines. The file also has the third column, without which Patroni ignores a line | `SkippedTimelineTest`. Reproduced on PostgreSQL 15, by copying `00000002.history` to a stopped standby |

Not fixed, by reading:

- `pg_rewind` compares histories by index too. Between such a node and another one it finds the older fork, and needs
  the WAL from there. Without that WAL, `rejoin` takes a base backup.

### Attach, detach and rejoin

| Pass | Defect | Fix | Test |
|---|---|---|---|
| 3 | `rejoin` took any failure of `pg_ctl status` for a stopped server, so it could replace the directory of a running one | Only exit status 3 means that | `test_rejoin_leaves_a_server_whose_state_is_unknown` |
| 3 | Programs ran through `env`. It took a `--bin-directory` with `=` for an assignment, and executed the next argument | `posix_spawnp` with its own environment | The same |
| 3 | A repeated `attach` ignored flags such as `--sslmode verify-full`, and reported success | It refuses a setting that differs | `test_repeated_attach_refuses_other_settings` |
| 3 | `rejoin` kept an override of `walwitness.enforce` | It removes the line | `test_observation_of_the_controller_suffices` |

Found correct:

- A second `stream delete` of a deleted stream leaves its successor on the same nodes attached. This was run.

Not fixed:

- The programs that `rejoin` runs have no timeout, since a copy can take hours.

| Defect | Evidence | Possible fix |
|---|---|---|
| Any role that can connect to the stream's `database` can hold the advisory lock, and so block a failover | No promotion in the 20 s for which an unprivileged role held it on the standby, and one after the release | Revoke `CONNECT`. The same lock in another database blocked nothing |
| If etcd is unreachable while a failed `attach` is undone, the stream is taken for absent. The settings are restored, but the stream remains and the command does not say so | By reading | Treat only `kNotFound` as absent |

### Review of the four fixes

Pass 8 changed no code. Four of its defects were fixed afterwards, each with a test:

- `add-standby` accepted a second name for an existing standby, so one server counted as two active replicas.
- `add-standby` replaced a standby's `sslmode=verify-full` with the stream's default `prefer`.
- `read_file` of `src/postgres_control` returned a read error as the end of the file. On a failing disk, `rejoin` could
  truncate a configuration file or a key that it keeps.
- A `PGSERVICE` with `hostaddr` replaced the host of every node, like the refused `PGHOSTADDR`.

A model that had written none of the product read the changes from 676e3fe to e345f0e, and the description of
`PQconndefaults` in libpq's manual. It found nothing that needs a change. The three new integration tests fail with the
programs of 676e3fe, and pass on e345f0e.

The fixes change no commit or forwarding path. `walkv`, `walwitness-bench` and `walwitness.so` are byte-identical in
builds of the two commits. In `walwitness`, the node checks run only in `attach` and `add-standby`, and `read_file` only
in `rejoin`.

**Each new connection to PostgreSQL now calls `PQconndefaults`**, on a worker thread, and so also during a PostgreSQL
failover. With libpq 15.20, a call took 10 to 12 µs of CPU time, and the first about 0.2 ms. It looks up the operating
system's user, so a slow directory service in `nsswitch.conf` could delay a connection. Only `/etc/passwd` was measured.

Minor, by reading, and not changed:

- If `PQconnectStartParams` cannot allocate memory, the error names `PGHOSTADDR`.
- `add-standby` waits up to 10 s for each silent standby, and then cannot detect a second name for it.
- The `sslmode` error of `attach` says "pass that as --sslmode", where it used to spell out both flags.

## The outage check with two witnesses

The promise is that no write commits, and no read on a primary returns, while no counted witness is reachable.

| Command | Checks | Judgement of pass 9 |
|---|---|---|
| `walwitness-bench run` | The time in which every listed witness is a target of the fault | As strict as the promise, except that a joining witness ends the check although it is not counted yet |
| `check --fault-log` | A term until `uses_mirrors` holds | Weaker. With `witness_count` 2 that holds from the term's start, so no outage is checked, not even one of the primary. A move of a single witness also ends the check for its term |

The other checks, such as that for lost writes, are unchanged. To close the gap, a history would have to record
the listed witnesses of each revision.

## Delayed edits, archive order and copy priority

Pass 11 found no lost commit and no wrong answer.

| Change | Finding | Result |
|---|---|---|
| 7c0421e, history files queued before a promotion | Correct: `pgarch.c` takes history files first within a scan, in ascending order. But `rescanLatestTimeLine` adopts the newest ID that it finds, and then refuses each timeline that does not descend from it. So a standby outside the stream that follows the archive can stop at a skipped ID. PostgreSQL 15.20 did so with two such files, written 2 s apart, and read the newer one after a restart | **Not fixed,** and documented. The server writes the new timeline's history file, which need not list the skipped IDs. The stream's own standbys have no `restore_command` |
| a7b35d2, a delayed removal | Correct. Four other edits also refuse only a newer record, and so accept a restored one: the controller's maintenance, the pruning of `drain`, and both removals of the asynchronous mark | Not changed. By reading, none raises `claimed_term`, so a lost term or change of witnesses is still detected |
| a579e88, the server ID of `attach` | Needs no new privilege: the state query already reads `postmaster.pid` | |
| 37a45bb, the priority of a backfill's reads | Changes only pacing. Without a dependable slot, every read of an adapter or another witness gets that priority | |
| f0e2f6a and 526ebc5 | Had no test | `WitnessDropTest` and `IsIntactWhenAnAbandonedClaimRefilledItAboveItsCommitLsn`. Each fails without its change |

## Structure

A search for repeated runs of six lines found almost only imports and declarations of similar shape.
Reading found shorter repetitions. These are now shared: saturating subtraction, JSON parsing with a
depth limit, the exponential retry delay, buffering of partial input, and removal of a file that may
be missing. `RegistryFollower` was split from the witness's request routing.

In the PostgreSQL components, the search for repeated lines found only boilerplate. Reading found the lookup of the
witness's address and the check of a standby's replay, each written twice. `attach.cc`, `rejoin.cc` and
`data_directory.cc` each had several jobs: the steps on the nodes, the standby's configuration file, child processes and
file access now have a file each. The changes of pass 6 repeated no logic.

| Left as it is | Why |
|---|---|
| `SegmentPool` both prepares files and accounts for segments | Both change the same counts and lists, on which space after a crash depends |
| `Stream`, `StreamService`, `Node` and `kv::Session` each span two or three files | Separate classes would move fencing state between owners |
| The controller's `Backoff` | It also decays with time, and gives no delay for a timer |
| `is_loopback_address` splits `HOST:PORT` itself | With `parse_address`, a missing port would be reported as missing TLS |
| Two `read_file` and `write_file` pairs, two calls of `RAND_bytes`, two `get_local_address` | They differ in limits, durability or result type |

The lookup of an etcd prefix is written twice in `ClusterClient`. `certificates.cc` both issues and revokes, but the two
share the CA and the file layout. `status` and the runner of the other commands each set up the same three-line progress
printer.

## What was read

| Pass | Read |
|---|---|
| 1 | All of `src/{io,journal,protocol,replication,witness,client,registry,kv,program}`, most of `src/controller`, parts of `src/{base,cli}` and the history checker. The other tools were only searched for repeated and unused code |
| 2 | The later changes to the commit path, journal recovery, handover and registry recovery, and the manual |
| 3 | `src/postgres_control`, `src/postgres_module`, the `postgres` commands and the Patroni integration. Of `src/postgres`, the libpq connection, the links to database nodes, the standby sessions and authentication, but not the WAL scanner, the sender or the message parsers. It compared them with libpq's rules for asynchronous use |
| 4 | Rollback detection, etcd compaction, replica removal and resync, slot reports, read confirmation, the standby's read floor, the asynchronous primary, the journal's read scheduling and their fault tests, and again the io_uring driver, TLS and the etcd client |
| 5 | `src/program`, `src/metrics`, `packaging`, most of `src/cli`, the framing and requests of `src/protocol`, log fetching in `src/replication`, and the WAL sender, receiver and client handshake of `src/postgres`; nothing of `src/postgres_control`. It also used the product as an operator would, with good and bad input: a lab with TLS, damaged journals, and the package installed with `dpkg -i` in an overlay of the root file system |
| 6 | The changes to `src/{witness,journal,client,controller,registry,kv,replication}` from f894f41 to 3d99310, the code around them, and the offloaded connection |
| 7 | Up to `bc5f817`: the offloaded connection with the connections, loop and sessions around it, the logic of `src/postgres_module`, certificates and TLS contexts, and the recent changes to `src/{cli,program,metrics}`. Of `src/postgres`, the sessions, the sender, the receiver and the scanner. Of `src/postgres_control`, the node operations, `rejoin` and Patroni's keys |
| 8 | At `c70a076`, the components below, with their documentation |
| 9 | From `2594046` to `feed3ea`: the changes to `src/{postgres,postgres_control,registry}`, all of `src/postgres_module`, the journal's write path and the loop, the seal rules and the change of witnesses, the native writer, blocks, admission control, and most of the witness's mirror code. Not the controller's monitors and policies, backfill, the socket scheduler, `src/postgres_agent` or the commands. It compared them with parts of PostgreSQL's `syncrep.c`, `walsender.c`, `slotfuncs.c`, `xlogrecovery.c` and `pg_rewind.c`, etcd's `txn.go` and `quota.go`, and Patroni's `rewind.py` |
| 10 | The product's changes from `e971143` to `7c0ee50`. It compared the history files with a 2013 version of PostgreSQL's `timeline.c` and Patroni 3.0.2's `parse_history`, and the archiver's order with an excerpt of `pgarch.c`. It found no lost commit or wrong answer. f0e2f6a and 526ebc5 change safety rules and add no test |
| 11 | The product's changes from `7c0ee50` to `49a336d`, the change of witnesses, the seal rules, the mark poll and the archive plan. It compared them with `pgarch_readyXlog` of PostgreSQL's development branch and `rescanLatestTimeLine` of release 15 |

| Component | Read |
|---|---|
| `src/postgres_control` | Attach, detach, the node and setting checks, node state, plans, sessions, statements, the driver, and the file and process helpers. Not the node operations, Patroni's keys or most of `rejoin` |
| `src/postgres` | The libpq connection, SCRAM, the users file, the handshake, and the parsers of messages, commands, settings and timeline history |
| `src/io` | Files, both drivers, the loop, the worker pool, TLS and certificates |
| `src/cli` | Every command |

Pass 8 consulted the manual pages `io_uring_enter(2)`, `io_uring_setup(2)`, `io_uring_submit_and_wait_timeout(3)` and
`io_uring_prep_poll_multishot(3)` of liburing 2.3, and `fcntl(2)`. It read only excerpts of the rest: libpq's service
file, PostgreSQL's mailing list on `PQconsumeInput`, older versions of OpenSSL's `SSL_CTX_set_verify` and `SSL_write`,
etcd's guide to access control, and reports in the trackers of etcd, liburing and TigerBeetle. The calls for X.509 and
revocation lists were not compared with their manual pages.
