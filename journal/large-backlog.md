# A backlog of 430 GB on separate machines

## Question

No run has had a backlog above 43 GB, a distributed store or a real link. Does one standby that is 430 GB behind catch up with every byte,
if its log host is destroyed halfway through the outage, and the next one halfway through the catch-up? Does it use 80% of its link?
One machine cannot answer this: it has 70 GB of disk, and no link.

## Method

`tools/postgres_fleet` on f5d33214, whose objects still had zstd. 19 virtual machines with 76 vCPUs, at a mean steal time of 5 to 17%, and up to 43% for seconds. Their network is a tunnel that carried 100 to 300 MB/s per machine.

| Role | Machines |
|---|---|
| PostgreSQL 15, real, with its data on **tmpfs** | A primary, and two standbys 30 ms away |
| Log hosts, with a journal of 12 GiB on the disk | 3 |
| MinIO with TLS, 10 data and 2 parity blocks | 12. One took all requests |
| etcd and a controller | 1 |

Clients committed random pieces of pgbench's WAL as logical messages, so the WAL compresses as that does, but its replay is trivial. Both servers' `archive_command` logged the CRC-32 of each segment.
The report compares the two lists, and failed as it should when we changed one line and removed another. Recovery also checks each record's CRC-32C.

The network was slower than we had planned for, so the run differs from the question. Both standbys were cut off, because the second one took a third of the log host's traffic, and it never returned.
The first had returned once for 4 minutes, at 372 GB, when it seemed that the time would not suffice. The log host was moved at 15 GB, and destroyed only once.

## Result

| Phase | Duration | WAL, MB/s | On the link, MB/s | Log host's cores |
|---|---|---|---|---|
| Writing, limited by the tunnel | 35 min | 230 | | 1.7 |
| Catch-up of 432 GB | 27 min | 267 | 125 | 1.2 to 1.3 |
| Of that, with the link limited to 125 MB/s | 104 s | 253 | 117, or 94% | |
| That limit during the first return | 38 s | 172 | 80, or 64% | |

- **All 29,895 segments, 502 GB, were identical.** No commit failed, no slot broke, and no status showed throttling or an error of the store.
- The log host was destroyed when the standby had half of all WAL, and lagged by 250 GB. Commits, at 15 per second then, paused for at most 1.9 s. The standby streamed from the successor within 3 s.
- The journal held 30 to 80 MiB in our samples. The log hosts' peak memory was 670 and 164 MiB. The store had 194 GB with its parity, for 467 GB of WAL.
- During the 64%, the socket's send queue held 27 to 42 MB, 6% of the bytes had been retransmitted, and the standby's machine had 28% steal time. So the link itself did not carry its limit. A plain TCP stream had reached 125 MB/s before the run.
- Without the limit, the send queue was sometimes full and sometimes empty. In the latter case four downloads at a time did not hide the slowest of MinIO's machines. A reader now prefetches up to seven objects; that has not run here.

## Limits that this shows

- A reader gets at most 512 MiB/s of WAL, or 2.1 times its stream's rate. That is 80% of a link of 2.5 Gbit/s; a faster link is not filled.
- The link carried 0.47 bytes per byte, and the objects had 0.35. On a link that is the limit, zstd would shorten a catch-up by a quarter. The forwarder chooses its codec by the rate alone.
- `move` reported a conflict although it had succeeded, because the controller removed the old witness first. That is fixed.
