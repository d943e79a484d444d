# A manual for a new reader

## The problem

The manual of 0.3.0 was accurate, but an experienced operator could not follow parts of it. Each fix had added a clause to an existing
sentence, to keep the pages short. Known issues were 69% of the README. "Mark", "vote" and "cap" were used before they were defined, and
half of the PostgreSQL guide was rare cases.

## Options

| Option | Result |
|---|---|
| Expand every sentence in place | Not tried. It would have made the manual much longer, and left the rare cases in the guides |
| Add a tutorial, and keep the pages | Not tried. The runbook and the references would have stayed hard to read |
| Split by task, and remove internals | Chosen |

## What changed

- `concepts.md` defines each term once. A log host is the process and a witness its role for one stream; "archive" is only PostgreSQL's;
  "deposed primary" became "former primary", and "registry" became "etcd" outside the names of commands.
- The guides give the ordinary path. Their output was captured from the guide's commands on the namespaces of `tests/integration/machines.py`.
- Each known issue is a trigger, an effect and a remedy. Sentences with several conditions became tables.
- Details that only a developer needs moved to [manual-internals.md](manual-internals.md).

Before the pages of new features, README.md and docs/ went from 39,400 to 39,800 words by `wc -w`, and the README from 2,070 to 670.

## A new user's test

A model with only the manual set up a cluster and answered ten questions of an operator. The set-up and the failover worked as written. It
answered five questions, three in part, and two not reliably: the journal's size, for which three pages gave different figures, and the upgrade,
whose steps were spread over six pages. Removing the certificates after a detach kept PostgreSQL from starting. Each of these now has one section,
which, with the new known issues, raised the count by about 3,000 words. The test was not repeated.

One wrong guess: the set-up guide looked complete because a test runs its commands. It named neither the ports nor the module package that
PostgreSQL 16 to 18 need, and listed the required settings after the command that checks them.

## Shortening it again

The pages of 0.4.0's features brought docs/ to 45,800 words in 42 pages. The aim was 36,000, without compressing a sentence.

| Option | Result |
|---|---|
| Shorten sentences | Not tried, because that had made the manual of 0.3.0 unreadable |
| Delete the tables of flags, which `--help` has, and what two pages said | Done |
| Move timings, decision tables and rare branches to the journal entry of their subject | Done. They are under "Details that left the manual" in each entry |
| Merge small pages | Done for four: the rejoin into the agent's page, the WAL archive into backups, tablespaces into the module's page, and the removal into the installation. Code and packaging name 31 of the others |
| Move the byte layouts, the workload file's keys or the procedures for certificates and etcd | Rejected. They are the only description of a format or a repair |

**The aim is missed:** before the test below, docs/ had about 38,300 words in 38 pages, of which `performance.md` had 3,300. A new operator's path, which the README now lists apart from the
reference and contributor pages, had about 6,800.

One wrong guess: `tools/bench/workload.h` seemed to document the workload file, but its fields have other names than the keys. That section stayed.

The check against the code found stale statements in pages that a change had not touched. `operations.md` said that `status --check` ignores orphaned log and pending restarts, and
quoted a warning that no longer exists. `configuration.md` said that `walwitness-setup` sets no failure domain. The runbook and the page on failure domains
ignored that an override keeps the object store's log.

### A second new user

Another model set up a cluster by hand from this manual, without `walwitness-setup`. It lost none of 117 writes in two switchovers, a failover, a renewal of
the certificates and the replacement of a journal. It answered five of ten questions fully, and five in part.

Its worst findings were omissions. The manual told users to reproduce the script's files without giving their contents, so the agents' health checks answered 503
for lack of `PGUSER` and `PGDATABASE`. There was no procedure for an offline zone of replicas or for the replacement of a disk, and the renewal omitted PostgreSQL's reload.
Those sections added about 800 words. The lines for a set-up by hand are copied from the script; the test was not repeated with them.

The page of 0.3.0 had named those two variables, and the first rewrite lost them. A comparison of the identifiers in both manuals then found two more
such losses, which are restored: the settings `failover.*` and the witness's `term_exchange` statement.

It also saw a former primary stopped for less than the documented 2 s. The agent waits only if a health check has just found the server to be the primary, and the manual now says so.

## A third new user (model-run)

A model that had not written the manual read only README.md and docs/ at 4469226c. It set up three etcd members, controllers and log hosts, and three
PostgreSQL 15 nodes with agents, by hand on loopback addresses. It used mutual TLS, and neither systemd nor load. A mount namespace per node gave the keys one path.

| Step | Result |
|---|---|
| Certificate logins by hand, `attach`, a failover, the agent's rejoin, a switchover | Worked, with the test table intact |
| Renewal by hand, the `openssl s_client` check, the variables for `etcdctl` | Worked. `s_client` printed eight lines of diagnostics, one of them `verify error` |
| Downgrade to 0.3.0, including the PostgreSQL step, then a switchover, a failover and the upgrade back | Worked, with every row on every node |
| `rejoin --base-backup`, adding and removing a standby, commits without a witness and the return from them, a detach | Worked. Adding a standby had no steps for a set-up by hand |
| The by-hand page, followed by the guide's `attach` command | **Failed.** The example files have the zones `zone-machineN` and the command has `zone-a`, so no log host was in the primary's zone. `attach` warned of it |
| Certificates from a CA made with `openssl` | **Failed** with `O=` in the subject, because `pg_ident.conf` matches the whole subject. Worked without it |
| "Change the CA", with new keys | **Failed.** The steps had no `access grant`, and that command skips the caller's own identity with exit status 0. The operator was locked out of etcd |

The new procedure for the CA keeps the keys. It was run twice by hand and once with `walwitness-setup` on the machines of `tests/integration/machines.py`, with
a switchover after each step. `access grant` now refuses another key for the caller's own identity (f1a03951).

The ten questions were written before the reading:

| Question | Answered |
|---|---|
| Which failures can lose an acknowledged commit? | Fully |
| How long does a failover take, and what happens to a commit in flight? | Fully |
| What happens while the witness, a standby or etcd is down? | Fully |
| Can there be two primaries, or stale reads? | Fully |
| How do applications find the primary? | Fully |
| How do I patch, reboot and upgrade? | Fully |
| How large must the journal be, and what happens when it fills? | Partly, and **wrongly**. The manual called the usable space "a little less" than `capacity`, but 512 MiB gave 371. It is 72 to 80%, so the rule undersized a disk by a quarter. The only example needed 17 TB |
| What do I alert on? | Partly. What the alerts omit was spread over four pages, and no page mentioned their severities |
| Is data encrypted, and how do I rotate keys? | Partly; see the CA above |
| How do I bypass the product in an emergency, and how do backups work? | Partly. The bypass was on the module's page, and the runbook did not lead to it |

Used before their definitions were "attach", "node", "identity", "active", a journal's "segment" and "compaction", and the runbook's "host cap" and "marker". "Slot" read as
PostgreSQL's replication slot. The README uses "stream" and "witness" before it links to the concepts. Each finding in docs/ is fixed.

**The manual got only 1% shorter,** from 39,900 to 39,500 words, because the corrections added most of what removing internals saved. A comparison of all pairs of sentences found few
repetitions, mostly the runbook's "start it" and definitions that a reference table repeats. A quarter of the words are in pages for contributors, which the README lists apart.
