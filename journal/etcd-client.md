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
scanned only if the store's revision has moved. A clean result advances the watch's revision, so an
idle watch can resume after a compaction without listing again.
