# The coordinator's log and snapshots

## The problem

The state is about 2 GB. It must be saved without stalling commits or doubling memory, load in seconds, and reach a wiped
member within a minute. All of it has to run on the simulated disk. [The format](../docs/reference/coordinator-format.md) has the result.

## The log

The design suggested `redb`. It wasn't built: its storage interface is synchronous and our disk's isn't, and we need to tell
a torn tail from damage ourselves (S17). The log is bounded by snapshots, so it can all be in memory, and the disk needs only
appends. Each group commit is one checksummed block, synced before the next is written. So a bad block with a good one after it can't be a tear.

Snapshots and purging go by bytes. openraft's own policy counts entries, and ours range from a few bytes to megabytes.

Entries go to a follower one call at a time, each with all that has piled up. Pipelining wasn't tried.

## Snapshots

A snapshot is written from a copy-on-write clone, as the parts that differ from the last snapshot's clone. The layers are sorted, so
loading is a merge that holds one block of each. A wiped member is sent the leader's clone, encoded as it goes, so no file has
to be kept for a slow reader.

The receiver writes pieces to disk, drops its old machine, and only then loads. That keeps one machine in memory, and shows readers an
empty one meanwhile. A false alarm in the simulator's referee, which had itself read an empty machine, made us see that a
just-deposed leader's work could do the same. So the old machine now stays if any such work is left.

## Figures

`cargo run --release -p tallyfs-consensus --example measure_consensus -- DIR` (commit `444491b` has that program): three members in one process and on **one** ext4
disk, with 2 GiB of state each. Two runs on a 32-core VM whose load average was 70 to 200, so these are pessimistic. No run had an election.

| | Rate | p50 | p99 | Most |
|---|---|---|---|---|
| `propose`, 1 caller | 750–1,060/s | 0.6–0.7 ms | 4–8 ms | 36 ms |
| `propose`, 100 callers | 17,000–35,000/s | 2–5 ms | 9–19 ms | 53 ms |
| `confirm`, 1 caller | 13,000–23,000/s | 35 µs | 0.2–0.7 ms | 14 ms |
| `confirm`, 100 callers | 400,000–450,000/s | 150 µs | 1–2 ms | 32 ms |
| `propose`, while all three write 2 GiB (11 s) | | 0.8–1.0 ms | 11–13 ms | 48 ms |
| `propose`, while a wiped one is rebuilt (13–16 s) | | 1.0–1.7 ms | 7–12 ms | 343 ms |

The three full snapshots added 82 MiB to a peak of 6,180. All three loaded at once in 9 to 10 s, which is
too slow if it holds on a quiet machine. A profile was mostly page faults and copying in the kernel, and allocator settings didn't help.

The rebuild raised the peak by one machine's size. The wiped member's old machine had been dropped, so this is probably the
allocator keeping pages that lay among the other members'. Whether a lone process reuses them hasn't been measured.
