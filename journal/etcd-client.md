# etcd client: repeated writes and silent watches

## Repeated writes

A compare-and-swap that is sent twice reports a conflict with itself, and an unconditional write that
is sent twice can undo another client's. So a write moves to the next member only if no byte was sent,
or if the member refused it for lack of a leader.

Avoiding retries in our own code is not enough: libcurl repeats a request by itself when a reused
connection closes without a response. `CURLOPT_PREREQFUNCTION` runs before each transmission, so the
client aborts the second one. `DoesNotRepeatWriteWhoseResponseWasLost` covers this.

## Silent watches

An idle watch looks the same as a dead connection or a paused member. The options below were weighed,
not measured.

| Option | Outcome |
|---|---|
| `progress_notify` | The interval is a server setting, 10 minutes by default |
| TCP keepalive | Misses a paused member, and a proxy that drops traffic |
| Reopen the watch every few seconds | Hundreds of connections and handshakes per second from 1,200 nodes |
| A linearizable read on the same member after 2 s of silence | Chosen |

The read asks for keys changed since the watch's revision, and compares the key count to find
deletions. It therefore also finds a stream that is dead while its member is healthy. A prefix is
scanned only if the store's revision has moved.

A failed watch first resumed at its revision, and listed again only if etcd's revision had fallen. The
[promise check](promise-check.md) cut a controller off while etcd was restored and recovered. When it
returned, the revision had passed the old one, so it kept a record of term 2 while term 1003 was active,
and as the leader it repaired nothing. A restore ends every connection, so a watch now lists again after
each failure. It compares the values too, because a restored etcd reuses revisions. The cost, one listing
per reconnection, was not measured.

## Hedged writes

A write that replaces a known revision or value is the exception to the first section: [remaining-pauses.md](remaining-pauses.md). The batches
described there were [removed](bug-etcd-ignores-permissions.md).

## Releases after 3.4

The member list and the metrics have run only against 3.4.16 and 3.4.23, because neither Debian 12 nor conda-forge has a later release. They were compared with the
source of 3.5.37, 3.6.18 and 3.7.5. Each serves `/metrics` on the client URLs without a login, from the default Prometheus registry, which has
`process_start_time_seconds`. The names and labels of the two sizes and of `etcd_network_active_peers`, and the fields of a member, are unchanged. The member
list needs a login there but no role, and controllers send their token.
