# The PostgreSQL agent

## Problem

After every failover, switchover, lost disk and broken cap, a person had to run `rejoin` on the database
machine, with an operator's key. The first set-up took about 90 commands.

## Decisions

**The agent is not the server's parent.** A parent would know from the exit status whether an operator
stopped the server, but its own restart would stop the database, and it could not adopt a running
cluster. So it reads the files. A clean shutdown is an operator's, unless `DIR.agent` shows that the agent
asked for it. An immediate shutdown leaves the same files as a fatal error, so it counts as a crash.

**A stopped standby is started, not rejoined.** A rejoin needs a primary, and a failover may be waiting
for exactly that standby.

**`/primary` runs a statement.** Asking the witness or etcd would put them into the path of every client
connection. The module already confirms the term before a read, so the probe is a read. It keeps one
statement outstanding: without the module the probe is a commit, and abandoning each would leak a backend.

**A frozen source keeps its sockets open**, so keepalives do not end `pg_basebackup`. A monitor ends the
copy when the registry names another primary, when the source stops answering, or when the progress output
stops. The sync is a separate step, because it prints nothing. `PR_SET_PDEATHSIG` would reach only the
direct child, so a shell that reads a pipe leads the process group and kills it when the pipe closes.

**A restored backup replays the archive in private.** A standby may have no `restore_command`, but a
backup is usually older than the witness's log.

**Logins use certificates.** One site-wide password would need no edit on the log hosts either, but each
node would hold every cluster's superuser password.

## Failures

- On separate machines, 7 of about 90 rewound nodes never became consistent: their `pg_wal` began after
  the redo position. The likely cause is that the deposed primary had been started first, and its
  checkpoint removed those segments. `rejoin` now checks for them, and the primary
  [keeps them](postgresql-repair.md).
- A syntax error in `postgresql.conf` made crash recovery fail, which `rejoin` took for unusable data. It
  now parses the configuration first.
- The progress of a base backup that waited for its checkpoint never reached the registry, because the
  write was rate-limited and repeated only on new output.
- psycopg 3.1.7 applies `connect_timeout` to the whole host list, so it never passed a frozen first host.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

A failed repair is repeated after 1 s to 5 minutes. `walwitness status` shows the step or the error, in JSON as
`agent_progress`. A recovery may take any time, but counts as stalled after 15 s of waiting in one file.

The restart with the module waits until another standby is promotable, unless only that restart keeps all of them from
being so. It also waits while failover is paused, while a library or TLS file is missing, while `pg_hba.conf` has an
error, and while the restart would apply another pending setting. The agent's log has the reason.

The last repair needs automatic failover and every witness, and applies only if no other node answers. It starts after 8 s
for the first replica, 16 s for the second, and so on. If another node becomes the primary meanwhile, the standby is
rewound. A locked standby whose witness has moved is rejoined after 15 s.
