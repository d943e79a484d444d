# Small WAL records are stored and sent as deltas

## Problem

At 1,600,000 commits/s, LZ4 was 47% of the forwarders' time, and a commit spent 1.65 of its 2.7 ms in a write or waiting for one. [Zero suppression](zero-suppression.md)
left 1.55 GB/s for a disk that took about 1.9 beside a busy host, and a write's duration grows as 1 / (1 - utilization).

Most records have 34 to 170 bytes, and differ from the previous one of their kind in a transaction ID, a position, a checksum and a few values. LZ4 finds that as
three to five short matches per record, and its time goes into matches.

## Options

The record's length is a good enough name for its kind, and costs no parsing. Bytes per byte of WAL from PostgreSQL 15, read from its files and not from the benchmark's
generator, in blocks of 16 KiB. The filter was designed on the first column only.

| Codec | pgbench | Ledger with UUID keys, after a checkpoint | UUID keys and random payloads | The same after a checkpoint | JSON documents | MB/s on pgbench (Zen 3) |
|---|---|---|---|---|---|---|
| Zero suppression | 0.64 | 0.78 | 0.90 | 0.93 | 0.88 | 6,600 |
| **Deltas and zero suppression** | 0.38 | 0.63 | 0.80 | 0.93 | 0.67 | 3,300 |
| Zero suppression and LZ4 | 0.42 | 0.54 | 0.72 | 0.82 | 0.38 | 770 |
| **All three** | 0.32 | 0.55 | 0.72 | 0.84 | 0.36 | 1,500 |
| zstd 1 | 0.35 | 0.47 | 0.68 | 0.78 | 0.29 | 250 |

The speeds with deltas are those of the prototype. **The gain depends on the WAL**: it is 41% of the disk's bytes for pgbench, 19% for the ledger, and nothing for full-page images.
The benchmark's generator repeats 21 MB of real records with new positions and checksums, and gives 0.37. The filter sees at most 128 KiB, so the repetition does not help it.

- **The journal always applies it.** It is PostgreSQL's layout in a component that knows no database. A codec per log would have had to reach the compactor, recovery and the offline tools,
  whereas this filter is reversible for any bytes. On other log it reads one length per 8 KiB and copies nothing. A flag marks the payloads that it changed.
- **Standbys get the next cheaper codec if the filters alone reach 0.42**: LZ4 instead of zstd at a light load, and no LZ4 at a high one. Other WAL keeps the codecs that it had.
- **Only 192 bytes of a record are XORed.** Text that has shifted would otherwise be lost to LZ4.
- **The checksum and the previous record's position stay**, although both could be recomputed and are 5 of the 26 remaining bytes of a mean record. The standby's check then still covers the whole path.

## Speed

The first version XORed a word at a time, and mispredicted the end of each record. It took 0.57 cores at the peak. The present one always XORs 96 bytes, and lets the next record
overwrite the surplus, which needs separate buffers for input and output. It takes 0.36.

The forwarders' cache of compressed blocks kept a copy of each block's WAL, to compare the next standby's message with. It now keeps the shared parts, whose addresses are equal.
