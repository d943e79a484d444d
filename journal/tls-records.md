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
We know of no library in Debian 12 with a 256-bit GCM, so `Avx2AesGcm` has 300 lines of intrinsics, and runs only on such CPUs. Delete it once the distribution's library has one. On Zen 3:

| ns per record | 39 B | 1,500 B | 16 KiB | 16 KiB with AES-256 |
|---|---|---|---|---|
| Intel's IPsec library 1.3 | 71 | 486 | 4,789 | 5,323 |
| **`Avx2AesGcm`** | 107 | 446 | 2,892 | 3,442 |

An acknowledgement costs 36 ns more, of about 10 µs. The test compares both directions with OpenSSL at every size up to 1,100 bytes and a sample above, cut into random parts.

## What did not help

A checksum of short WAL records without branches on the size's remainder scanned pgbench's WAL at 2.4 and 1.5 GB/s, against 3.4 and 2.4 for the
existing loop (alternating, on a busy machine). We had expected those branches to be mispredicted. A later attempt, one function per record that pads the body in front with zeros,
did help: 6.5 ns per record instead of 12.4 on Zen 3. Always checksumming 64 masked bytes gave 5.7, but reads before the record.

Encrypting into one buffer per thread and sending it at once, so that the ciphertext stays in the cache, showed no gain beyond the noise. At about
1,500,000 commits/s the forwarders took 5.3 cores without it, 3.9 to 5.5 with a buffer of 256 KiB, and 4.4 with 64 KiB.
