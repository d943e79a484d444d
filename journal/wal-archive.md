# The WAL archive across promotions

## Problem

With `archive_mode=on`, a WAL receiver marks each streamed segment as archived (`XLogArchiveForceDone`
in `walreceiver.c`). A promoted standby therefore never archives what the old primary's archiver had not
reached, and point-in-time recovery ends at the gap. A switchover with three pending segments showed it,
because the old primary is stopped at once.

A promotion takes the first timeline ID without a history file (`findNewestTimeLine`). Nodes may have no
`restore_command`, so it sees only its own `pg_wal`. A primary that archived `00000002.history` and died
before the witness connected made the next one choose 2 as well, and that file blocked its archiver.

## Who keeps the unarchived WAL

Only the last option was built. The others were rejected by reading.

| Option | Fault |
|---|---|
| Wait for the archiver before a switchover | Does nothing for a failover |
| Require `archive_mode=always` | Needs a restart, and an archive that accepts three writers of each file |
| A slot on each standby | A rebuilt standby lacks the backlog. The slot fills the disk while no controller runs, and after `replica remove` |
| `wal_keep_size` on standbys | The same first fault, and always uses the full size |
| The witness | Bounded by the cap, and survives its own loss through the backfill |

The witness's role is no superuser and cannot list `archive_status`. `pg_stat_archiver` is no substitute:
a new primary archives its own segments before inherited ones. So the controller reports the position.
While no controller runs, the witness keeps more than it needs, up to the cap.

## Queueing

Renaming `.done` to `.ready` races with the checkpoint that follows each promotion: it can see `.done`,
and then recycle the file and remove both status files, which looks like success. So a marker records
that a file was queued, and only a `.done` beside the marker counts. A vanished file comes from the witness.

The reported position is up to 1 s old, so the new primary repeats some files. The manual's example
command, `test ! -f ... && cp`, fails on those forever and blocks all later ones. An exit status cannot
tell that from an outage. Two designs guessed from the success of other files, and counted a file as a
duplicate after three failures between successes. An archive that failed on one file got a silent gap.

No record of the old primary's can decide either: it can die between the copy and the record. Only a
read of the archive is exact. So a refused file now stays unarchived, retained and reported, and is retried
whenever the archiver is idle. With `walwitness.restore_command`, a controller compares it and ends the
report. A standby may not have `restore_command` itself, because it would replay unconfirmed commits.

With a promotion every 30 s and an archive that took 1 s and refused duplicates, the second design
archived nothing new for nine minutes. One undecided duplicate held the position, so each new primary
repeated every later file, at six attempts per round. The witness now also stores the ranges and history
files above the position that are archived, a round takes the archiver's own three attempts, and status
files that `pg_rewind` copied are discarded. The same run showed two rounds writing one temporary file.

## Timeline IDs

Deriving the ID from the term needs no state, but every failed claim uses a term, and each skipped ID
costs a history file on the witness (48 KiB in all). The activation stores the ID instead.

A skipped ID needs a file on the candidate. An empty one would stop a restart ("not a child of this
server's history"), so it describes an empty timeline that forks at the end of the log. The server does
switch its target to it, and then promotes from the real timeline. These files are archived too, because a
recovery to `latest` stops its search at the first missing ID.

### Restored copies

A copy that is restored with `archive_mode=on` writes the lowest free ID to the stream's archive.

| Option | Fault |
|---|---|
| Read the archive before a promotion | Needs a read command, and makes a failover wait for the archive |
| Claim the ID by running `archive_command` | The same wait, and a command that overwrites detects nothing |
| Reserve the next history file in advance | Its fork position is not known yet |
| A distant ID | `findNewestTimeLine` stops at the first missing ID, so `latest` would end at the old timeline |
| Promote again after a refusal | The segments already written collide with the copy's |
| Skip seven IDs and archive empty timelines for them | Covers seven copies between two promotions |

The last one needs no setting, so it is the default. With a read command, a controller also looks for
newer timelines every 10 s, reports them, and the next promotion skips seven more. An eighth copy without a
read command shows as a refused history file. If the archive command overwrites as well, nothing can see it.

A standby fetches every history file between two timelines, and the witness stores 100. It derives older
ones from the newest, and so does a primary whose base backup lacks some that are not archived yet.

The check on separate machines found two faults in this. A promotion can list a skipped ID as its parent, so
a derived file had one line more than the archived one, and was refused for good. Both now come from
`make_skipped_history_file`, which depends only on the history below the fork.

And the archiver takes history files first: at 8 s per file, ten promotions stopped the segments for eight minutes.

| Option | Fault |
|---|---|
| Skip no ID if the archive can be read | Does nothing by default, and the last read is up to 10 s old |
| Hold the files while four segments wait | Under a lasting backlog they are never archived, so `latest` ends at the old timeline |
| Always one file per round | A fast archive needs seven rounds for each promotion |
| Seven at a time; from four waiting segments on, one at a time and behind the segments below their fork | Chosen. `archived_lsn` stays at the fork until all are archived |

The next check found the opposite fault. With 4 s per file, segments of the new timeline reached the archive
before six of the skipped IDs' files, although those were queued: the archiver sorts history files first only within
one scan. A recovery to `latest` at that moment ended at the fork, with 8,937 of about 15,300 rows and no error. So the
promotion now queues the files of its own fork before the archiver starts, and the rule above covers only those of earlier
forks. Each promotion therefore delays the segments by eight archive calls.

Not fixed: what a predecessor left unarchived, segment or history file, and a file that was deferred after a failure, can
still follow the new primary's first segments. `archived_lsn` shows how far a recovery gets.

A check on 7bb0925 saw one history file offered with two contents. A promoted primary archived its file and was replaced before
any witness had its timeline, so its successor offered the file of a skipped ID, which has one line less. In a second case,
inferred from logs, the gapless form of a standby's file reached a primary. Every archive recovered whole. With a read command the
report ends by itself. Without one, a refusing archive holds `archived_lsn` until an operator resets it, as for any duplicate.
Not fixed: the successor cannot know what its predecessor archived.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

A restored copy that writes to the archive takes the lowest free ID, so a promotion
  skips seven IDs and archives history files for them. With `walwitness.restore_command`, controllers also look for other
  servers' timelines every 10 s, and skip those. Without it, an eighth copy between two promotions shows as a refused
  history file, or goes unnoticed if `archive_command` overwrites files.
