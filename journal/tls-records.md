# TLS records

## Problem

With two replicas, a log host copied each byte 12 times. Eight of the copies came from TLS. OpenSSL reads ciphertext into its own buffer,
decrypts it there, and copies the result out. It encrypts only from one contiguous buffer, so the log's slices were merged first; it then copied
them into its own buffer, and its BIO copied the ciphertext into a slab.

## Options

| Option | Outcome |
|---|---|
| Kernel TLS | Not built. The test kernel lacks it, so it could be neither tested nor measured |
| A newer OpenSSL | Debian 12 has 3.0. It would make the cipher faster, and keep the copies |
| OpenSSL's handshake, and our own record layer | **Chosen.** 350 lines |

Each byte now has 7 passes: `recv`, the decryption, the copy into the batch, and per replica the encryption and `sendmsg`.

- **Not in place.** The plan was to decrypt inside the receive buffer. Decrypting into a second slab is the same single pass, and has two
  advantages: the contents of consecutive records become adjacent, and the receive buffer is free again at once, so it stays in the cache.
- **The secrets** come from OpenSSL's key log callback, and the sequence numbers from its message callback, because libpq has already exchanged
  records when the [WAL client](wal-client.md) takes its session over. A wrong count would reuse a nonce. So the sizes of the counted records must
  add up to what the BIO has transferred, in both directions; otherwise the session stays with OpenSSL.
- **OpenSSL also keeps** TLS 1.2, ChaCha20, and sessions with a negotiated fragment limit.

`tls_records_test.cc` runs the layer against OpenSSL in both roles, and feeds it each invalid input of RFC 8446's sections 4.6.3 and 5.
`tls_records_fuzz` mixes authentic records of arbitrary content with arbitrary bytes.

## The cipher

The best of 200 repetitions on one core with AVX-512, in ns per record, with cached buffers:

| AES-128-GCM | 39 B, an acknowledgement | 1,500 B | 16 KiB |
|---|---|---|---|
| OpenSSL 3.0 | 359 | 560 | 3,820 |
| **Intel's IPsec library 1.3** | 79 | 215 | 1,675 |

At 2.4 GB/s and two replicas, that is 1.7 cores against 0.7. Other architectures than x86-64 use OpenSSL's cipher.

Version 1.3 uses VAES only together with AVX-512. On AMD's Zen 3, which has no AVX-512, the cipher remained the largest cost of a log host: 29% of its CPU at 1,500,000 commits/s.
We know of no library in Debian 12 with a 256-bit GCM, so commit 538a3c99 added `Avx2AesGcm`, 300 lines of intrinsics for such CPUs. On Zen 3:

| ns per record | 39 B | 1,500 B | 16 KiB | 16 KiB with AES-256 |
|---|---|---|---|---|
| Intel's IPsec library 1.3 | 71 | 486 | 4,789 | 5,323 |
| **`Avx2AesGcm`** | 107 | 446 | 2,892 | 3,442 |

An acknowledgement costs 36 ns more, of about 10 µs. The test compares both directions with OpenSSL at every size up to 1,100 bytes and a sample above, cut into random parts.

### Why our own cipher was removed

Commit 375523a1 reverts it. It had no cryptographic review, would get no security updates, and ran in no test with PostgreSQL, because a CPU with AVX-512 never selects it.
**That costs the 2 ms at 1,600,000 commits/s on Zen 3.** The host saves only 0.4 cores with it, but the benchmark uses the same cipher, and the peak has no margin.

Alternating runs of 20 s on two Zen 3 machines, with synthetic nodes. A cell has the p99 in ms and, in parentheses, the steal time in percent. Each machine first ran 10 s at the peak, with a p99 of 2.1 s.

| Case | First machine | Second machine |
|---|---|---|
| 1,600,000, the library's cipher | 44 (7.8), 17 (4.1), 212 (10) | 29 (4.4), 30 (1.6), **7.5 (0)** |
| 1,600,000, our cipher | 3.9 (0.9), 3,355 (32), 12 (6.6) | 5.7 (1.5), 4.4 (0.9), **1.9 (0)** |
| The probe | 4.6 (0.3), 38 (26), 7.4 (4.8) | |
| 1,600,000, direct, the library's cipher, as below | 53 (6.2), 3,758 (12), 27 (6.6) | |
| 1,200,000 | 208 (12), 32 (20), 4.7 (4.7) | |
| 800,000, direct | 10 (12), 22 (26), 3.2 (1.4) | 4.6 (4.7), 2.4 (0.4), 1.5 (0) |
| 800,000, Zipf 1.0 | 5.1 (2.3), 73 (21), 2.6 (0.8) | |

The library's cipher always ran first in a pair, and its runs mostly had more steal time, so the order may explain part of the difference. Later runs [compared Debian's other libraries](thread-placement.md#other-libraries),
and found that the cipher is not what limits the peak. A CPU with AVX-512, on which the present library uses VAES, was not tried.

## What did not help

A checksum of short WAL records without branches on the size's remainder scanned pgbench's WAL at 2.4 and 1.5 GB/s, against 3.4 and 2.4 for the
existing loop (alternating, on a busy machine). We had expected those branches to be mispredicted. A later attempt, one function per record that pads the body in front with zeros,
did help: 6.5 ns per record instead of 12.4 on Zen 3. Always checksumming 64 masked bytes gave 5.7, but reads before the record.

Encrypting into one buffer per thread and sending it at once, so that the ciphertext stays in the cache, showed no gain beyond the noise. At about
1,500,000 commits/s the forwarders took 5.3 cores without it, 3.9 to 5.5 with a buffer of 256 KiB, and 4.4 with 64 KiB.
