# Replicas waited behind a paced backfill, and a promotion's copy behind paced reads

**Found by** the benchmark of an [owner's outage](two-witnesses.md#priority-of-a-backfill), the [fleet](fleet.md#one-witness-and-two)
and simulator seed 67001173.

## Symptoms

After an owner's outage of 1.5 s, its replicas got no log for over 10 s, and commits stalled at the cap. With two witnesses, a
promotion's copy of 12 MiB made almost no progress for 3 s. A new mirror restarted its backfill every 200 ms, and stored nothing.

## Causes

1. The source served a backfill at the background pace, although every replica waited for it.
2. It read all 64 requests of a window at once, so the first part arrived only with the last. The requests also took all four
   cursors of the log. With the floor of a catch-up, each cursor gets a floor of its own, which may be why 37a45bb hurt commits.
3. The requests of a canceled backfill were still read. A mirror cancels one whenever a replica overtakes it.
4. **Priority inversion.** Readers share blocks. An unpaced read whose block was already queued by another stream's paced read-ahead
   waited for that queue: 995 ms for 1 MiB in the test. That fits the fleet's stall, where a region was catching up, but we did not
   repeat the fleet's run. Readers with a floor lost theirs in the same way, behind one that had spent its tokens.

## Fix

- A witness serves a stream's paced `ReadLog` requests in order, one at a time, and drops those of closed connections.
- Log that no active replica has is copied with the floor of a catch-up. A mirror serves it unpaced from half of the cap.
- A queued read moves to a waiter with a higher priority or more floor tokens.

[The model](bug-lagging-log-stalls-healthy-streams.md#method), with 20 streams of 6 MB/s, caps of 10 s and a device of 600 MB/s:

| Version | Longest lag of the replicas | Longest commit after the first second |
|---|---|---|
| Before | Over 10 s, at the cap | 1.8 s, rising |
| Order and floor | 3.5 s, and 2.8 s after 12 s | 9 ms |
| And the inheritance | 2.6 s, and current after 16 s | 7 ms |

## Cost

The source's commits are slower while the gap is copied: 9 ms instead of 4 in that run. It was not measured on a real disk. One
stream's paced copies wait for each other. No format or protocol changes.

## Tests

`BackfillLoadTest` and `PacedReadTest` in `host_load_test.cc`. Each of the four changes, removed alone, fails one of them.

## The floor did not apply to backfilled log

`BackfillLoadTest` once measured a lag of 2,924 ms against its limit of 2,800. With 176 other seeds and times of the crash, the median was 2,138 and the worst 2,832. In that run one
replica got nothing for 700 ms.

1. A reader's floor came from the appends to the journal log that it reads. A backfilled run has none once it is complete, so its readers fell to the lowest background rate
   until their lag reached half of the cap, from which they are not paced. The floor now follows the stream's head.
2. A read that was submitted just below that lag stayed paced, and the other streams' unpaced reads kept the queue depth above its limit. They no longer count against a floor.
3. A reader behind its floor got more reads of 64 KiB, each after a further 1 MiB of debt, which is 200 ms of this log. It now gets reads of 256 KiB first.

Together, over 100 seeds, the median is 1,754 ms and the worst 2,044, of which 1,500 are the outage. The catch-up takes 3.4 s instead of 9.1, and the longest commit is
unchanged at 23 to 54 ms. The three were not measured separately. After the later changes to the lanes, 200 seeds had at most 1,939.
