# A returning log host deleted the only copy of acknowledged commits

## Problem

Cut the witness off from both standbys, commit 100 rows, kill the witness, destroy the primary, and run
`promote --allow-data-loss`. The stopped host's `journal export` had all 100 rows. After its start they were gone, and
`status` said nothing. The 30 s of the retired grace period were a distraction: the rows went at once, in step 2 of the
transition, which truncates the log against the new history. The grace period only deleted the log below the fork.

A host drops log in four places, and an override reaches each:

| Place | When |
|---|---|
| The transition to a new configuration | The host was silent, or was not chosen |
| `Synchronize` | The host is the override's witness, and the new primary cannot get all of its log |
| The deletion of a second copy | A device returns after the stream has moved to another device of the host |
| A tombstone | The stream was deleted while the host was down |

## Which log is kept

Every ordinary failover also truncates a tail, which is uncommitted. Keeping those would report orphaned log after most
failovers, and operators would learn to discard it unread.

| Option | Result |
|---|---|
| Keep what lies below the host's `commit_lsn` | Misses the last commits: the host learns of a commit with the primary's next message. The model's `OVERRIDE_TERM` shows it |
| A flag on the override's `Timeline` | A history omits terms that wrote nothing, and is pruned. A 0.3.0 controller also drops the unknown field, and hosts then refuse the term for having two histories |
| **`settings["override_term"]`, the highest forced term** | Chosen. 0.3.0 preserves settings, and later terms inherit it. A host keeps the dropped log if its own term is lower |

The first rule stays as well, because a 0.3.0 command records no override. `Synchronize` has a flag of its own, since it
precedes the configuration. Every forced promotion counts, even one whose seal was complete: it has also waived polls
that could have shown a lost term.

## How it is stored

| Option | Result |
|---|---|
| Copy the dropped log to a run of its own, then truncate | Needs space and time, up to the whole cap, inside a failover |
| Give all runs to the orphan, and start the stream empty | The host can no longer supply the log below the fork, so lagging replicas would resync |
| List orphans in the stream's metadata | An export needs the old configuration and PostgreSQL's history files, up to 184 KiB of the 256 KiB |
| **Share the runs** | Chosen. A record in a journal log of its own pins them. The stream starts a new head at the fork, and reads the pinned run only below it |

The stream's saves wait for the record (`RECORD_BEFORE_SAVE`), and nothing is truncated. So a record that still names the
listed head is from an interrupted transition, and recovery deletes it and repeats the step. The first design instead
finished the step during recovery, which would have hidden a short recovery of the former head behind a new one.

Caps and placement needed no code: orphaned bytes are live in the journal, and belong to no stream's stored or retired bytes.
A pinned run must leave the expendable class, or the evictor would ask it for a release forever.

Orphaned log outlasts `stream delete`, because the manual prescribes a deletion before a recovery from a backup, which is
when that log is needed. A 0.3.0 host would delete unlisted runs, so the metadata has version 4 while any orphan exists.

## What an independent test found

After an override, `stream delete` and an `attach` under the same name, the returning host deleted all 100 commits. The first
version only documented that, although the manual prescribes those steps after a disaster. A creation now inherits `override_term`
from the tombstone. `drain` of a host that is still down also said only that it may be stopped, and now warns.

## What the model found

Its first property was too strong: a former witness that has released its retired log cannot keep it for a later
override. That limit is in the manual.

## Not done

- An export needs a stopped host, so the runbook drains it first.
- A `walkv` node discards its own dropped log. A PostgreSQL node already needs `--discard-lost-commits`.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

- Only `stream discard-orphaned` deletes orphaned log, on every log host that answers. The log outlasts restarts, `drain`
  and `stream delete`, and is never copied to another host.
- It takes space, so it lowers the host cap of the other streams. For PostgreSQL, the host also
  keeps the start of the first WAL segment, and all earlier WAL that it did not know to be archived.
- It does not make a stream unprotected. `status --json` has `orphaned_bytes`, in which two witnesses' copies count twice,
  and the ranges in `orphans`.
- It can consist of commits that were never acknowledged, because the host cannot tell.
- A former witness keeps only what it has not already deleted. A host that was down
  while the stream was deleted and created again keeps all its log of the former stream.
- A log host of release 0.3.0 keeps no orphaned log, and refuses a data directory that has some.

The stream starts a new head at `fork_lsn`, and can go on listing such a run as an archive, which then counts only below `fork_lsn`.
The stream's metadata is saved only after the record. So a record that names the listed head is left from an interrupted
transition: recovery deletes it, and the transition is repeated.
