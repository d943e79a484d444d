# The cost of an attach

## Problem

400 attaches, 100 at a time on a machine with 6 vCPUs that also ran etcd and the leader, took 101 s. 14 failed with "none of 17 registered log hosts can take stream".

## Reproduction

A lab with 15 log hosts and TLS, whose registry was padded to that of 400 clusters: 3,200 keys and 1.3 MB. 30 commands ran at once on one core of a machine at a load average of 70 to 130,
30 ms from the primaries. CPU times are per command, including failed ones. etcd's is that of all members, with their background work.

| Version | Protected | In the wrong zone | Seconds | Command (ms) | etcd (ms) |
|---|---|---|---|---|---|
| Before, two runs | 5 and 13 of 30 | 5 and 11 | 26 and 27 | 380 and 390 | 730 and 800 |
| Fewer reads, and a host fails 1 s after another one's answer; two runs | 30 | 4 and 0 | 19.5 and 19.3 | 320 and 300 | 540 and 530 |
| That second counts in 50 ticks of the command's own loop | 30 | 0 | 17.7 | 330 | 510 |

One command alone took 10.3 s before, and 8.1 to 8.3 s afterwards.

## Where the time went

The guess was TLS contexts and SCRAM. Neither matters: there is one context, and the logins use certificates. etcd used more CPU time than the command.

| Cost | Change |
|---|---|
| The first read took every key, including 400 histories and 1,200 drain keys | It takes the streams and the three nodes |
| Each step, and each poll after 25 ms, read the stream and its members in six requests | The stream is read once a second. Polls slow down to 250 ms |
| The logins to the nodes, and the repointing of the standbys, ran in sequence | They overlap |
| A timeout of 1 s for 15 handshakes, after which the command read the registry again | A host is judged against the others, in the command's own time |

What remains is flat: 31% is JSON, for three reads of the streams and one of the nodes, 16% the handshakes with the log hosts, and 13% the logins. The machine's OpenSSL configuration prefers P-384, whose
key generation and agreement are most of a handshake. The product follows that configuration. The handshakes cannot be omitted, because every log host votes on the claim.

A command for many clusters would share all of that. It was not built, because the steps of an attach block, so it would need a thread for each.
