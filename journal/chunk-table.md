# Forty bytes a chunk

## The problem

A member must hold 47 million chunks in 64 bytes each, everything included. Unlike GFS's master it also holds their
locations as replicated state, so that a new leader is warm. Snapshots and scans must not hold up a seal, and a skipped
lease (S12) leaves a gap of thousands of indices in a file.

## The choice

A row is 40 bytes: index, lease version, version, length with the padded flag in its top bit, checksum, record count,
the second at which it was recorded, and three disks. A disk is a 32-bit number that stands for its 64-bit id. Sixteen
bits would save six bytes, but 4,000 servers with a dozen disks each use 48,000 numbers before any disk is replaced.

A page has the rows of one file that fall in one run of 128 indices, behind an `Arc`, in a persistent B-tree (`imbl`).
Each row carries its own index, so a gap takes no room and a one-chunk file has a one-row page. Everything else in the
catalog is in the same kind of tree. A clone is then a few pointer copies, a scan runs on a clone, and a snapshot is the
difference between two clones, which never visits what they share.

One vector for each file, indexed by chunk, was thought through and not built: it pays for gaps, and the first append
after a clone copies the whole file's rows.

## Figures

`cargo run --release -p tallyfs-coordinator --example full_table` (commit `444491b` has that program), once, at commit "Measure the catalog alone at 47
million chunks", on a 32-core VM with a load average near 40. That is the catalog and placement alone, with no Raft,
no connections and no repair: 47,010,000 chunks in 300 files on 4,000 servers.

| | |
|---|---|
| Resident memory | 41.2 bytes a chunk |
| A clone | 3 µs |
| A look-up of 16 chunks | 18 µs |
| Placing a lease, granting it, and recording its 100 chunks | 110 µs |
| A scan of every row | 0.58 s |
| Encoding everything, into memory | 10.0 s, 1,539 MB |
| Encoding 30,000 more chunks | 4 ms, 601 parts of 375,802 |
| Restoring everything, from memory | 3.8 s |

Restoring takes over a third of the 10 s allowed for a cold start, on one thread. Rows are encoded as varints, which
saves only 18% over their size in memory, so a fixed-width page was the first thing to try, and
[was later taken](growing-to-size.md#loading-the-table).
