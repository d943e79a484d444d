# The lab's network

## Problem

The lab must delay traffic between regions and partition any pair of nodes, existing connections
included, without root and without hooks in the product. Clients and operator commands must stay
unaffected. The link between a primary and its witness has no delay by default, and every commit
latency that is measured in the lab includes it, so that link should cost nothing.

A proxy also has to know which node a connection comes from. On loopback, all come from 127.0.0.1.

## Options

| Option | Result |
|---|---|
| Network namespaces and `tc netem` | Needs root, and the test kernel has no netem. Not built |
| Nodes advertise proxy ports; the proxy finds the source process in `/proc` | An advertised address is the same for all peers, so every link is proxied. That doubles the round trip within a zone (below). Kept for etcd's peer links only |
| A preloaded library intercepts reads and writes | Misses io_uring and Go. Not built |
| A preloaded library redirects `connect`; `SO_ATTACH_FILTER` cuts direct connections | The filter worked as root. As an ordinary user, attaching it to a TCP socket failed with `EPERM` on Linux 7.3 |
| The same, with `IP_MINTTL` | Chosen. Worked for both users |

The library binds each outgoing socket to 127.1.0.0 plus the node's index, and replaces the target
127.0.0.1 by 127.0.0.2 if the link has conditions or is blocked. Both ends of every connection can
then be read from its addresses, by the proxy and in `/proc/net/tcp`. `partition` duplicates the
affected sockets with `pidfd_getfd`, which also works on a stopped process and on etcd, and sets
their minimum TTL to 255. Loopback packets have a TTL of 64, so the kernel discards them silently.

The link table is a shared mapping instead of a control socket. A partition is thus in force when
the command returns, and the proxy has no protocol to parse. Its listeners on 127.0.0.2 double as the
port reservations that keep concurrent labs apart.

## Measurements

32 vCPUs, Python endpoints, 8 proxy threads, three consecutive runs each; steal time was 0.06% of all
CPU time. Round trips are medians over 1 s of 1,500 B messages. Throughput is over 1.5 s.

| Case | Runs |
|---|---|
| Round trip, direct | 115, 101, 112 µs |
| Round trip through the proxy, no delay | 206, 218, 248 µs |
| Round trip, `--region-rtt 30ms` | 31.0, 31.4, 31.3 ms |
| One connection, `--region-rtt 100ms` | 828, 943, 815 MB/s |
| Eight connections, `--region-rtt 30ms` | 7,247, 7,063, 7,015 MB/s |

The cause of the extra millisecond at 30 ms was not isolated.

## The registry URL

`status` must give one URL that plain clients accept and that survives the loss of a member. A
comma-separated list fails the first requirement. A plain TCP balancer fails the second, because a
paused or partitioned member still accepts connections. The proxy already knows which members are
stopped or cut off, so it serves that URL itself. Nodes get the list of all members, nearest first,
so that the product's own endpoint failover is exercised.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### Status

`status --json` prints:

```json
{"etcd": "http://127.0.0.2:25138", "tls": null, "proxy_pid": 4100,
 "nodes": [{"name": "stream-0-home", "kind": "kv", "stream": "stream-0", "region": "home",
            "pid": 4117, "state": "running", "address": "127.0.0.1:28571",
            "peer_address": "127.0.0.1:16676", "metrics_address": null,
            "data_directory": "/tmp/lab/data/stream-0-home",
            "runtime_directory": "/dev/shm/walwitness-lab-5f0c2a9be1d4/runtime/stream-0-home",
            "log_file": "/tmp/lab/logs/stream-0-home.log"}]}
```

`etcd` is one URL that leads to a working member. `kind` is `etcd`, `controller`, `witness`, `kv` or `postgres`, and
`state` is `running`, `paused` or `dead`. `address` is for clients; in a PostgreSQL lab, a log host's is its PostgreSQL
port. With `--tls`, `tls` has the operator's `ca`, `certificate` and `key` paths.

Links with delay or a bandwidth limit pass through a proxy, which keeps at most
10 ms plus the one-way delay of traffic in flight, at up to 1.25 GB/s per connection. On other links the kernel drops
the packets, so a one-way partition soon stalls both directions. That needs `pidfd_getfd`; where it is denied, `up`
implies `--proxy-all-links`. A direct connection that a paused node has not yet accepted still delivers its first bytes
during a partition.
