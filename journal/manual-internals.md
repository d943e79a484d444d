# Internals that left the manual

The [rewrite of the manual](manual.md) dropped these details, because only someone who changes the code needs them. They are
kept in their former wording, as of commit 5a8f3dd4, and are not maintained.

## The commit path

While log is in flight, a native primary sends at most once per 150 µs. A replica holds reads from the moment it is
synchronized as the next primary, because clients can learn of its activation first. Until it has applied the log of earlier
terms, `status` shows `reconfiguring` and `promote` waits. Nodes learn of a configuration from the controller or from their
watch on etcd, whichever is first. In a seal, a `joining` witness may have lost its log, if the primary answers too or with
`--trust-disk`. Log that was copied for a term that may still become active is never deleted.

## Limits of the module

- The commits of one flush rely on one of them for their wakeup. If that backend is stopped, the others finish up to 20 ms late.
- Until its restart, a successor skips IDs at its first session, normally the controller's. An ID of an administrative session or of
  autovacuum can be assigned again if the witness has confirmed nothing since the start. Administrative sessions can also pass the limit
  of IDs, and `SHOW` or an error that is never held can then show one.
- In a pipeline, an error that is never held waits up to 1 s for the replies before it.
- `walwitness.wal_range` lets a witness read an old WAL file that a WAL sender refuses. `walwitness.postmaster_activity` tells an
  overloaded postmaster from a hung one.

## Attach and the archive

If the primary had a synchronous standby, that or the witness covers commits during `attach`, and they wait for an `active` replica only
once every standby has moved. The lowest skipped timeline ID is archived last, so that a standby that follows the archive goes straight
to the new timeline.

## Lanes and TLS

A log host assigns each stream to a **lane**, an event loop, and has one lane per three cores. A lane receives and verifies the log of
its streams, copies it into batches, and acknowledges it. One thread per device writes the batches of all lanes as a group, while the lanes
fill the next. A group holds about 5 MiB at most, shared equally among the active lanes; a stream that sends more waits in its socket.
Each lane has a **forwarder**, which compresses, encrypts and sends log to replicas. Each journal also has a thread for its index, reads and compaction.

Under a light load one thread runs all lanes, and one all forwarders. A thread that is saturated for 8 ms passes half of its load to
another, up to one per lane, and lightly loaded threads merge again. On 16 or more cores, lanes poll while they need at most four threads.
Lanes and writers ask the kernel for short time slices, so that from Linux 6.12 on they do not wait behind other threads.

OpenSSL does each TLS handshake. The records of TLS 1.3 with AES-GCM are then handled in `src/io/tls_records.cc`, which decrypts from the
receive buffer and encrypts from the log into the send buffer. On x86-64 the cipher is that of Intel's IPsec library.

## Scheduling in the leader

The leader keeps one connection to each PostgreSQL node, over which it probes, inspects and reconfigures that
node. A probe that times out leaves its connection open for the late answer. One scheduler starts the work of these classes:

| Class | Work | At once | Per machine |
|---|---|---|---|
| Failover | A new term for a stream whose commits wait | 1,024 | 40 |
| Repair | A change of the witnesses of a stream that commits | 1,024 | 32 |
| Planned | A move | 8 | 8 |
| Check | A full readiness check | 32, or one per 25 replicas | 4 |

Work counts against the limits of its own class and of the lower ones, each of which keeps a few slots. So a failover never waits for other
work. Streams that fail together share their polls of the log hosts and their reads of etcd, and all requests to an etcd member share one TLS connection.

## Fingerprints and the cost of a check

A standby's fingerprint covers restarts, reloads, the system's roles and database, the permissions and free space of the data directory,
its password file and certificates, and whether it reaches the chosen log host. Controllers and log hosts have one for their own credentials.
A fault that changes none of them shows only at the next full check. Examples are an expired certificate, a hung postmaster, and a firewall rule
that refuses new connections to the standby. Full checks are limited, so a change that affects hundreds of standbys
takes up to 30 s to show for all, as does the first check by a new leader.

A full check costs the leader 4 ms of CPU, or 12 ms with a SCRAM password. It never
reloads a configuration, so an edited `pg_hba.conf` is a problem until you reload it. It does not try the logins of your
applications or of Patroni's standbys.

## Saving slots

A change of state is durable before it is reported or frees any log. Positions are saved after 8 MiB of progress or
500 ms, and only saved positions free log.

## Dropping accepted writes

A new term commits the writes that the primary had already accepted, but their replies wait for an `active` slot too. If no host has space for them, they are dropped,
provided that every old witness answers and one member has not restarted; otherwise the stream stays fenced until a host
has space. A `walkv` primary stops accepting writes at the cap, so the lag exceeds it by at most one record. A record
may be larger than the cap. If it does not fit on the device, a `walkv` stream gets a new term, which moves it or drops
the record. After a drop, the primary refuses records of over half that size for a minute. Lowering the cap takes back no
accepted write.

## Removing a replica

`replica remove` is permitted if the slot is broken, or if another replica is usable.
The witness first stops counting on the slot, so that no other slot can break meanwhile, and the command then edits the
registry. If it dies in between, repeat it; otherwise a controller cancels the removal after five failure timeouts.

## Segments and compaction

Segments separate three kinds of log, so that a release frees them without a copy: log whose replicas are at most 400 ms
behind, log for slots that may break, and log that must stay. The last two share segments until the journal is a third
full. Compaction copies a segment that is at most 1/6 live once its live bytes have not halved for 5 s, and
up to 9/10 live as space runs out. Two segments are reserved, so that compaction, fencing and deletion work on a full
device.

If the journal runs short of free segments while it is at least 70% full, the lagging slots of one
lane break before their caps. If compaction cannot keep up, that happens from a third full. The last usable replica and a lag within the guaranteed share
never break; their streams wait for compaction instead. Up to six more segments are reserved for the streams whose replicas are current.

## Pacing of reads

While a device takes commits, reads of older log are paced.

| Read for | Rate |
|---|---|
| A reconfiguration. Past half the cap, the only connected replica or the owner's backfill for it | Unlimited |
| A stream with no current replica, or another witness's copy of log that no replica has | At least `--min-catch-up-ratio` (1.25) times its write rate |
| Any other replica | The highest rate of the next table that applies, and at least 32 MiB/s |

| Rate of all such replicas | While the host's commit latency has | With `--latency-objective` at 2 ms |
|---|---|---|
| Unlimited | A p99 within the objective, less a fifth for the primary and the network | 1.6 ms |
| Twice their streams' write rate | A median within half of that | 0.8 ms |
| 1.25 times their write rate | A median within twice that | 3.2 ms |

On a device that misses a limit even undisturbed, the limit is 1.5 times its own latency, or twice in the last row. So a replica
gains on its primary unless the device is overloaded, or its own link or disk is too slow. `status --problems` lists a connected
replica whose lag has not fallen for 10 s, if the lag exceeds 32 MiB plus 2 s of log. It also names a log host that is the cause.

## A mirror's slots

Each host needs the space and the write rate for the whole stream. A mirror copies the owner's slots about five times a
second, and throttles by the same rules. It breaks no slot: past its own cap, it only stops keeping that slot's log.
Unless the stream has `--no-require-replica`, it always keeps the log above the owner's last reported `commit_lsn`.
If its copy still has an active slot 2 s after the owner's last one has gone, a controller removes it. Until then the primary
obeys the owner while it is connected to that. PostgreSQL needs the module for this.

## Answers after a restart of etcd

An etcd that was restored or emptied could hand out a term twice, which would allow two primaries. Log hosts
therefore remember each stream's newest term, and every reconfiguration and restarted native replica asks them
first. Each zone has one vote, which its undrained hosts share, and at least half of the votes must answer.
The runbook's restore also changes etcd's cluster ID, which every process notices without a vote. Any restore restarts
all of etcd's members, so after that, exactly half of the votes do not suffice until more than half have answered once.
A stream then also gets no new term until every log host that had a vote has answered with its disk, or the stream's primary has answered
together with its witnesses. Its replicas can replace those if hosts with most of the former votes have answered. A controller checks that within a second or two.

## Transaction IDs

PostgreSQL does not log that it assigns an ID. So after a promotion or a crash, the module logs the next 8,192 IDs as aborted,
which takes 40 kB of WAL, and a primary shows no ID beyond those that a successor would skip:

| IDs assigned since the last one that the witness has confirmed | Effect |
|---|---|
| Any number | A reply with the transaction's own ID, also as `xmin` or `xmax`, waits until the witness has that |
| 4,096 | A write that needs a new ID waits for the witness, with no timeout while the stream is throttled |
| 6,144 | So do the statements of a session that then takes an ID in another way, as with `lo_create` |
| Over 8,192 | So do all replies with data, and status queries that read IDs, until `confirmation_timeout` |

## CommandComplete

In the extended protocol, CommandComplete precedes the commit. The module withholds it from a session that a shutdown ends, or that is terminated while its commit waits for a witness or a standby.
A Flush, a notice, an error such as a cancel, or a full buffer still sends it early, so a driver or a client of libpq's asynchronous interface must read on to ReadyForQuery.

## The choice of a codec

Each of the log host's forwarders chooses the codec for each message, so that commits keep their cores and standbys stay current:

| The forwarder's load | Codec |
|---|---|
| Up to 32 MB/s of WAL, and bursts of 1 MiB | zstd |
| Above that | Zero bytes are removed, and LZ4 compresses the rest |
| Compression takes over half of its time, and has delayed WAL by 2 ms | Only zero bytes are removed, until the delay is below that again |

## Confirming a term, in the module

The witness confirms through SQL, so leave it two of `max_connections`. Without an answer in 100 ms, the statement
writes an empty WAL record and waits for that instead. A new connection that gets no confirmation in 1 s is reported as
read-only, so that `target_session_attrs=read-write` skips the server. The report is the result of
`SHOW transaction_read_only`, and a `default_transaction_read_only` that follows the login and lasts for one statement. With
`confirm_reads = off`, only a client that runs that statement first waits for the confirmation.

## Deferred confirmations

For the first two rows, `exit_on_error` must be off, and the server's last confirmation must be within `deferral_window`. Under those conditions,
the first write of a `READ COMMITTED` block runs during its round trip, unless it calls a volatile function. The guarantees do not depend on the window.
When the witness becomes unreachable, writes that start within it wait in their commit, and later ones fail with 57P03.

## Confirming a term, in the witness

The witness repeats `SET walwitness.term_exchange = 'walwitness_<term>' /* COPY BOTH */` on a connection of its own. For
1 s, the module then sends a counter whenever statements wait, and the
witness returns it unless it is sealed.

## Probing a PostgreSQL node

Each change is refused if the node knows a higher term. It ends sessions that hold advisory lock 8602275989016047219,
and the newest replication clients if fewer than two WAL senders are free. A primary that is shutting down, or whose
postmaster neither admits the witness nor starts any other process for 15 s, is replaced. The second condition needs the module, and
keeps an overloaded primary in its role. So is one whose data directory or `pg_wal` is full or hangs for about 15 s: the
witness exports a snapshot every second, and commits an empty message if WAL stays unflushed for 5 s. The controller stops any node whose history has left the stream's.

A promotion may take any time while the startup process computes or accesses files, which the controller reads from `/proc`
through SQL. It has failed after 4 s without that, also if one run of `restore_command` takes so long.

A `pg_wal` of more than about 2,000 files is not listed. Controllers then test single names, and can miss a gap that lies over 512 segments back.

After a timeout, controllers log in to `template1`, because an exclusive lock on a catalog blocks the sessions of its
database. A standby that admits no login at all cannot be promoted.

If a witness does not answer, the candidate fetches the end of the log from the old primary, including unconfirmed commits.
The controller first sets `walwitness_standby.unverified_log`, so that the module refuses reads. It clears that after the
promotion, or once the witness has the same log. A seal ends the fetch with `primary_slot_name = walwitness_unverified`.

## Removing one of two PostgreSQL witnesses

Each process reloads that in its own time, so a removal also ends the witness's WAL sender and drops its slot. It then
writes a restore point, which another witness must reach. Standbys stream from the owner and are repointed when that
changes. A promotion copies from either witness. A disconnected witness's slot keeps at most `--primary-retention`.
While no standby is active, the owner reports its flush position plus 1 as written. The module then starts no commit, which a mirror with old
slots would acknowledge. A transaction that has locked a system catalog fails with 57P03 after 500 ms instead.

## Reports to a PostgreSQL primary

The witness acknowledges nothing from a node that is another cluster, is in recovery, has another timeline history, has
less WAL than the witness, or has restarted since the term began. It also compares the last 64 KiB of WAL, where both
sides have them, which detects an old copy that has since written other WAL. `status` gives the reason, and a standby
can still be promoted with nothing lost. If a witness has restarted too, the seal compares the primary with the end of each
standby's log, and marks an old disk with `primary_slot_name = walwitness_old_disk`.

It verifies page headers, checksums and links, and reports the end of the last complete, durable record as flushed, and
nothing as applied. It repeats that within 6 ms of going idle and every 100 ms, because the primary releases commits
only when a report arrives. It reconnects after 3 s of silence, unless it is sealed. It relays the oldest hot standby
feedback, also of a disconnected standby until its slot breaks or the witness restarts. While commits wait for a
replica, a fast shutdown of the primary waits too.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

`--failure-domains N` spreads the zone `home` over that many domains. Copy both directories to each machine, and run the actions of `node.py --site-directory SITE --runtime-directory RUNTIME --work-directory WORK --address ADDRESS`:

| Step | Machines | Action |
|---|---|---|
| Set up | All | `prepare`, `create` |
| | Operator | `grant` |
| | All | `start --tmpfs-directory DIRECTORY` |
| | Operator | `attach --label LABEL`, `wait` |
| Run | Clients | `load --label LABEL`, `stop-load --label LABEL` |
| | Operator | `promote --label LABEL --to-zone ZONE`, `set-witnesses --label LABEL --witnesses N`, `record-status` |
| | Operator | `evacuate --label LABEL --flags="--zone home"` runs one `evacuate`, whereas `promote` runs one command per stream |
| | Databases | `discard-lost-commits` rejoins the nodes whose agents refuse after an override |
| | Any | `signal --signal-name STOP` freezes a machine's processes, `CONT` resumes them, and `KILL` ends them |
| Check | Clients | `verify` looks for every acknowledged insert on its stream's primary. `--plant-loss` shows that it can fail |
| | All | `collect --output-directory DIRECTORY` |

Extract each archive to `RESULTS/ADDRESS`. `report.py event` then prints the phases of a failure, `report.py machines` the use of resources,
and `report.py messages` the controllers' log.

For a large backlog, create a site with one stream and a group `store@home=...` of one, or of 4 to 16 machines for MinIO. Then:

| Step | Machines | Action |
|---|---|---|
| Before `start` | All | `enable-segment-checksums`, `start-store --program MINIO --drive-directory DIRECTORY` |
| | Operator | `create-bucket` |
| After `attach` | Operator | `load-wal-sample --wal FILE`, and `record-backlog --seconds N` in the background |
| With `west` cut off | Any | `write-wal --label LABEL --megabytes-per-second N --seconds N` |

After the catch-up and `collect`, `backlog_report.py --result-directory RESULTS START_TIME END_TIME` prints its rates, and compares the checksum of every WAL segment with the primary's.

`walwitness-simulator --fleet 400` runs the same cases on a model of PostgreSQL whose logins and queries cost CPU time and round trips.

## Removed before the release of 0.4.0

These passages are in the manual's former wording, and are not maintained.

### From client-library.md

A node refuses the directory of another stream, and on an old copy of its own it catches up before it serves. It fetches
unreadable log from another member. Without a usable checkpoint, it replays the log if that starts at 0, and otherwise
resyncs.

### From postgresql-agent.md

A failed repair is repeated after 1 s to 5 minutes, and `walwitness status` shows the step or the error, in JSON as
`agent_progress`. The restart with the module waits while it could cost the stream its protection, while failover is
paused, and while the server has another pending setting or would not start again. The agent's log has the reason. The
last repair needs automatic failover and every witness, and starts after 8 s or more.

### From postgresql-clients.md

These need no further round trip:

- Statements after the first snapshot of a `REPEATABLE READ` or `SERIALIZABLE` transaction.
- Further statements of one protocol message, and the reads of one pipeline, for up to 8 kB of replies.

`COPY FROM STDIN` takes another for its end, its error and each notice. A session

The statement must use only sequences and ordinary tables, and call no user-defined function. The tables that it changes
may have no triggers except those of foreign keys. It can still take the round trip if it fails, raises a notice or
finds no row, if the replies exceed 8 kB, and on a server that has been idle. If the confirmation fails in a pipeline,
the first buffered statement gets the error.

### From postgresql-module.md

**A transaction ID that is assigned twice.** A new primary skips 8,192 IDs. So that this suffices, a write waits once
  4,096 IDs are unconfirmed.

To load the module by hand, set `walwitness.enforce = detached` until `attach`; otherwise it refuses statements. Try
`LOAD 'walwitness'` first, because a preload entry that cannot be loaded rejects every connection. `LOAD` and `attach`
fail if the server's lock table has overflowed since its start. Restart the server then.

A node that has restarted with the module stops before it replays such a change. Mount the volume, and start
the server.

Before that restart, a standby with a tablespace is not promotable, and a failover takes it only if no standby is. If a
node has replayed such a change, it needs a rejoin, and as a primary it refuses statements
with error 58030 until it is replaced.

### From retention.md

A new witness starts with the log that the most advanced replica needs, so that commits resume quickly. It then
*backfills* older log from former witnesses and database nodes, and it repairs damaged log in the same way. A replica
waits at a missing range. Its slot breaks if every source lacks the log, or if the backfill makes no progress for
`--backfill-timeout`.

If the primary's log is damaged and the former witness does not answer, commits wait for that witness or for
`resync --force`.

A former witness keeps its log until its successor has copied it, and then for `--retired-grace-period`. It deletes the
log earlier if its disk is over 3/4 full.

### From status.md

To decide whether a replica is promotable, the leading controller tries every login and disk write that a promotion
needs. It repeats this full check before a planned change, and every 5 s for `walkv`. For PostgreSQL it does so every 60
to 120 s and after a restart or reload, and in between inspects each standby every 4 s over an open connection.

Most problems therefore show within 10 s, or 30 s with hundreds of standbys. An expired certificate or a new firewall
rule can take 2 minutes.

### From postgresql-protocol.md

A controller performs the steps of a reconfiguration through SQL:

1. It seals a reachable primary by setting the new term's name in `synchronous_standby_names`.
2. It waits until the chosen standby has replayed the whole log. For that it resumes a paused replay, and ends
   transactions that block the replay. If no witness answers, the standby fetches the end of the log from the former
   primary.
3. It creates the new term's slot, promotes the standby and repoints the others.

A node refuses each change if it knows a higher term. To get access, a controller ends sessions that hold advisory lock
8602275989016047219, and the newest replication clients if fewer than two WAL senders are free. It stops any node whose
history has left the stream's. A promotion has failed after 4 s without activity, also if one run of `restore_command`
takes that long.

### From client-library.md, on resync

The replica fetches a snapshot from another replica, or else from the primary, while the witness keeps the log that
follows it.

The replica's old state can be the database's last copy, so it stays until the snapshot is complete, and can be promoted
until then.

### From patroni.md

A controller intervenes in three cases. While Patroni is paused, it writes no request.

- If a hook fails and no member takes the leader key, it names each usable node in turn in Patroni's failover key.
- If a former primary still runs, it stops that server, and Patroni rewinds it.
- If a former primary takes the leader key, it requests a switchover to the stream's primary. With Patroni 3.0.2, that
  costs a restart of the real primary.

### From postgresql-logical.md

- `pg_basebackup` with its default `application_name` gets all WAL, because commits may need the standby that it
  creates.
