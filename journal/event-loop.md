# Event loop: backends, wake-ups and buffers

## Problem

Connections are destroyed, paused and moved between threads from inside their own handlers. The loop
needs epoll, because containers often deny io_uring, and io_uring, to compare the two. Neither should
have its own copy of the connection logic.

## Backends

| Option | Outcome |
|---|---|
| io_uring receives and sends that stay in flight | Not built. The kernel would own a buffer during every close and move, so both would need cancellation, and the connection would differ per backend |
| Readiness, then non-blocking transfers | Chosen. io_uring submits up to 16 transfers in one system call, and they complete during it |

A throwaway program measured one loopback connection between two loop threads, and serial 4 KiB
`write_file` calls on tmpfs, which shows the hand-off without a disk. Each cell has three alternating
runs of 0.2 to 0.4 s on a 32-vCPU virtual machine with no build running. Steal time was not recorded.

| Backend | `poll_duration` | Bulk GB/s | 100 B round trip, p50 µs | tmpfs write, p50 µs |
|---|---|---|---|---|
| epoll | 0 | 2.47, 3.88, 2.40 | 118, 115, 102 | 86, 106, 101 |
| io_uring | 0 | 2.18, 2.24, 4.44 | 117, 132, 105 | 96, 106, 107 |
| epoll | 200 µs | 4.85, 4.85, 5.83 | 14, 14, 19 | 4.0, 2.6, 4.1 |
| io_uring | 200 µs | 4.95, 4.98, 5.28 | 17, 17, 23 | 33, 8.2, 4.8 |
| epoll, TLS | 0 | 0.73, 0.92, 0.90 | 136, 235, 133 | |
| io_uring, TLS | 0 | 0.90, 0.96, 0.89 | 131, 99, 124 | |

With one connection the backends do not differ beyond the noise; batching over many connections is
not measured here. Waking a sleeping thread costs about 50 µs on this machine, and dominates both
latencies. Polling removes that, but it is off by default: at a load average of 54, the polling epoll
loops with TLS took 438 to 446 µs per round trip, about two poll durations, which suggests that they
shared a core. Turn it on where each loop has a core of its own.

TLS costs more than expected. `openssl speed` gave 2.05 GB/s for AES-128-GCM on 16 KiB under that
load, and one thread also makes the system calls, so a host needs several loops for 2.4 GB/s.

Socket buffers are left to the kernel's autotuning, whose default ceiling for sending is 4 MiB. By
arithmetic that limits one connection to about 140 MB/s at a round trip of 30 ms, and to 42 MB/s at
100 ms. Such links need a higher maximum in `net.ipv4.tcp_wmem`.
[separate-machines.md](separate-machines.md#catch-up-over-one-connection) has the measurements.

## Buffer allocation

One thread allocated and filled buffers of 128 and 512 KiB for 2 s, and another freed them every 5 ms
down to a random backlog. The machine was busy with builds, so throughput is not compared.

| Allocator | Page faults per GB, three runs | Resident MiB after the burst, then 8 s later |
|---|---|---|
| glibc | 37,661, 20,828, 15,782 | 125, then 117 |
| jemalloc with a background thread and a 5 s decay | 10,968, 8,403, 6,691 | 113, then 4 |

Faulting on every page would be 244,000 per GB. The commands link jemalloc. A size-class pool was not
built: it would need its own timer to return memory, and would not serve strings and closures.

The io_uring back end never won, and was deleted. Commit fa73b40 has it.
