# A rolling upgrade is supported from the previous release only

## Problem

About 43 files had a case for running beside 0.1.0 or 0.2.0. Three separate mechanisms decided whether a feature could
start: feature levels, a probe for an unknown request, and flags in status messages. The probe matched an error's text.

## Decision

Those cases are deleted, and `ClusterState::check_feature_level` is the one gate. Stored data of every release still opens.

The difficulty was to refuse an old process without refusing old data:

| Option | Result |
|---|---|
| Exit at the start if any node record has an old level | Node records have no lease. A cluster that is stopped and upgraded as a whole would not start, and neither would the fixtures |
| Exit whenever an old controller leads | One forgotten standby controller would stop every upgraded log host |
| **Refuse only processes that are known to run** | Chosen. A server exits if an old controller leads at its start. A controller starts no term beside an old node that has answered, and takes an old host for unusable |

Two fields stay although this release ignores them, because 0.3.0 reads them: `LeaderRecord::checks_readiness` and
`DatabaseStatus::supports_blocks`. A PostgreSQL node's record has no level, since `attach` writes it, so the gate cannot see agents.

## What the deletion uncovered

- The scale tests' fake log hosts passed for 0.1.0 hosts, and so skipped the polls of marks and the readiness checks.
  They now answer both, within the same limits.
- Two tests of the module used the term exchange of 0.1.0 as their fake witness. They now speak COPY BOTH.
