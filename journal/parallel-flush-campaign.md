# The fault campaign of the parallel flush

It is model-run, by a model that wrote none of the code, with scripts that are not in the repository.

**No acknowledged commit was lost, and no read was stale or showed a commit that later vanished.** One sequence put abandoned WAL into the archive, which is fixed.
**Some power losses cost more with the option, so it stays off by default.**

## Method

Each database node and log host had an ext4 file system of its own, on a loop device over tmpfs. A power loss stopped the node's processes, shut the file system down without flushing
its log (`EXT4_IOC_SHUTDOWN`), and mounted it again. In about 40% of the power losses of the later runs, a random half of the unsynced WAL pages was written back.
A preloaded library delayed each flush *before* it took effect, by up to 1.5 ms. Before most faults it blocked the primary's flushes, so that the witness was up to 1 MiB ahead.

16 clients with TLS wrote in a closed loop, beside the recorded clients of `postgres_campaign.py` on every node. That gave about 2,000 commits/s, on 32 cores at a load average of 70 to 160.
One run had 64 clients and no delay, and averaged 16,000 commits/s including its outages. Runs with 1 MiB segments ended the unflushed WAL at or behind a segment's end.

| Promise | Check |
|---|---|
| No acknowledged commit is lost | After each fault, every node has every acknowledged row, and the same rows |
| No stale read, and none that vanishes | The checker of `postgres_history.py` |
| Standbys, the archive, the store and consumers get only WAL that both sides have flushed | While the primary's flush is blocked, none of their positions passes it. Every row that a logical consumer got survives. The first base backup recovers through the whole archive to the primary's rows, and no archived file is offered with other bytes |
| The nodes converge | Their WAL is compared after each fault and passes `pg_waldump`. At the end their dumps are equal and pass `pg_amcheck` |
| A backend's crash costs no failover and no operator | Terms, failovers, base backups and commands are counted per fault. An agent gets no help from the lab |

The 42 faults are SIGKILL of a backend, WAL sender, WAL writer, checkpointer or postmaster, also beside stopped processes; a failed `fdatasync`; a full and a hanging disk; power losses of the primary,
a witness, both, and all nodes, also repeated and during a promotion, move or switchover; old disks; `promote --trust-disk` with either disk; and changes of the option while the witness is ahead.

**The checks can fail.** With a primary that ignores flushes, a power loss and `--trust-disk` dropped 3,174 pages, and the checks reported 14,519 lost commits, an abandoned read and a backward read.
They also refused a forwarded position above the flush, and invented acknowledged, consumed and standby rows. The archive's check found the fault below.

## Runs

| Sources | Option | Runs | PostgreSQL | Faults | Acknowledged commits | Recorded reads | WAL compared |
|---|---|---|---|---|---|---|---|
| f5d33214 | On | 9 | 15 to 18 | 126 | 5.1 million | 225,412 | 14.5 GiB |
| The branch that became 5b9283ba | On | 6 | 15 to 18 | 73 | 4.9 million | 119,037 | 9.4 GiB |
| d0be4d64 | On | 2 | 15, 18 | 28 | 0.9 million | 44,618 | 3.4 GiB |
| The first two | Off | 6 | 15 to 18 | 95 | 3.1 million | 139,808 | 10.5 GiB |

Each row has runs with one and two witnesses, with and without agents, and with an archive. With the option, the witness was verifiably ahead in 136 faults, and across a segment's end in 63.
Postmasters logged 104 write-backs, and agents 50 completions. Consumers received 3.3 million rows. Three runs had a directory store. [The history check](history-check-0.4.0.md) has the runs with backlogs, and 42 more faults with the option on 1617cd2b, where no check failed.

## Faults

| Trigger | Effect | Fix |
|---|---|---|
| Power fails while the unflushed WAL crosses a segment's end, and the primary starts without the missing WAL | **Wrong bytes.** It completed that segment with its own WAL, and archived it on the old timeline. The successor's copy was refused, and a recovery ended on the abandoned branch, with 33,970 of 577,856 rows. `status` reported a gap | a6893e1b |
| `promote --trust-disk` continues from the witness | The former primary's short WAL passed for damage, so its agent waited for `--discard-lost-commits` | 6d78af8a |
| The former primary starts before its rejoin, or its disk is too full for the write-back | A base backup | 6d78af8a |
| The option is turned off while the witness is ahead, and power fails | A base backup | a6893e1b |

Each fix was verified with its reproduction. The runs on f5d33214 missed the first fault, because it needs a restarted primary that writes enough to complete the segment.

## What gets worse

| Fault | Without the option | With it |
|---|---|---|
| A backend crashes, or a flush fails | No new term in 12 faults | No new term in 36 |
| The primary loses power and returns before a failover, with an agent | It stays the primary, 5 of 5 | It stays, 27 of 27 |
| The same without an agent | It stays, 14 of 14 | **A standby replaces it, in 24 of 26** |
| The same, while automatic failover is paused | Commits resume | **They wait for `promote`** |
| The same, and the sealed witness is then destroyed | `--trust-disk` suffices | **It needs `--allow-data-loss`.** Nothing was lost in 3 of 3 |
| The primary returns with an agent, its witness does not, and the operator passes `--trust-disk` | A pause of 2.5 to 5.1 s | **33 to 42 s**, because the agent waits 30 s for the witness |
| The WAL disk is full | Sometimes a failover, and a base backup if it stays full | The same |

The other faults cost the same.

## Not covered

A device's volatile write cache, a torn write of the journal, `open_datasync`, direct I/O, an unknown memory layout, `pg_receivewal`, failover slots, and 40,000 commits/s. No fault met a flush position
exactly at a page boundary while the witness was verifiably ahead. Pauses include the lab's commands, which took up to 3 s each, so only large differences between them mean anything.
