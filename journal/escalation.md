# One state machine and one escalation policy

## Problem

Tried as an operator would, 0.1.0 turned small mistakes into outages:

| Mistake | Result |
|---|---|
| An unknown parameter in a standby's `postgresql.conf` | It was activated, never applied its term, and the healthy standby was never tried |
| A rotated password | Each refusal counted as a dead link, and two healthy servers of three were stopped |
| A flipped bit in log that only the witness held | `--allow-data-loss` failed on the copy, every time |

`Attempt` was a chain of callbacks that mixed decisions with requests, three functions lowered the end of the
log one after another, and the retry rules were special cases of each other.

## Options

| Option | Outcome |
|---|---|
| Always run the readiness check before the claim | Rejected for failovers. On PostgreSQL it took 550 ms over a 30 ms link, and the other steps together 400 ms |
| Trust the periodic check alone | Kept for a promotion whose members passed it. A mistake of the last seconds is caught by the synchronization, or after 4 s by the failure detector |
| Let a failed check forbid every promotion | Rejected. Paused replay fails the check, yet a promotion resumes it. It is a veto only while the stream serves or its primary runs |
| Classify a refusal by its error code alone | Not enough: `pg_hba.conf` can be wrong on one node, where a promotion helps, or on all. The successor's check tells them apart |

Retries became a list of concessions, each of which readmits the nodes that failed for its reason. A new rule is
a row of that list, and `escalation_test.cc` runs the machine and the policy without a network.

## Wrong guesses

- **One check of the successor is enough.** The password was corrected between the primary's check and the
  successor's, and the healthy primary was deposed after all. A blocked stream is checked almost all the time, so
  that is a likely race. The primary is now checked again afterwards.
- **Every problem of the primary should stop a move.** `walwitness.enforce` and similar settings void a promise
  but hinder no change of witness, and would have blocked `drain`.

## `link_failed` just after an activation

A PostgreSQL witness counts as hearing its primary only after two logins, a comparison of the log and a metadata
write, and its silence counted from the activation. On a cold machine that can exceed 1 s. Until the first
connection of a term, the timeout is now 4 s.

One run on separate machines then paused commits for 35 s. Six runs of 0.1.0 on one machine restarted both
members and cut the link before or after the activation, with and without cut-off standbys. In each, commits resumed
within 1.4 s of a usable link, so the cause is not established. Two mechanisms of that size existed: each needless term
doubled a delay of up to 30 s, and two hosts that could not copy led to promotions that each stalled for 10 s. The
check now rejects such members without a claim, which neither fences nor raises that delay.
