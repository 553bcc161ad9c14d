# H29: Recovery from a burst of opens had become several times slower

## How it showed

An open cluster had six servers, and three coordinators with two threads each. 3,000 clients each picked one of 300 files for every record of 1 KiB, at 10 MB/s in all, and all the files rotated at 15 s.
The longest stall after that was 0.9 s at `c92d183`, in one run. With H1 fixed, it was 14 to 15 s in three runs, and 19 to 22 s after the start. Nothing was lost.

## Cause

Both causes came with [the leader's fair queues](../sharing-the-leader.md), in `14c24a5`. We found them by switching parts off, and not by bisecting. These are the longest stalls in seconds, mostly of single runs on a busy machine.

| Clients' turns for each thread, and the time slice | After the start | After the rotation |
|---|---|---|
| 1 and 200 µs, as it was | 19 to 22 | 14 to 15 |
| No turns, which also takes clients' commands out of the log's queue (two runs) | 0.3, 2.4 | 1.0, 1.3 |
| 8 and 200 µs | 19 | 17 |
| 8 and 1 ms | 2.9 | 8.2 |
| 1 and 200 µs, keeping back only the turn that ends a slice | 19 | 12 |
| The same with 4 and 200 µs; 4 and 600 µs; 16 and 1 ms; 10,000 and 200 µs | 12; 3.9; 1.1; 2.7 | 12; 9.3; 6.7; 11 |

- **The threads' turns.** With one turn for each thread, and all of them kept back every 200 µs, a leader that was seconds behind used less than one of its two cores.
- **The log's queue.** Every writer that found the new file missing proposed its creation. The queue lets only a few milliseconds of clients' commands through at a time, so each file's first creation waited behind
  the repeats of others', and gathered more repeats meanwhile. We inferred this from the table, and didn't count the commands.

## The first fix

Clients got 16 turns for each thread, within 1 ms (`rpc/src/scheduler.rs`). Unauthenticated connections get what they got before.

Only one creation of a path is proposed at a time for each token, and one that finds its file is answered as a read (`coordinator/src/service/namespace.rs`). It needs no log entry, since a late copy of it is
refused if the name has been removed since its caller looked ([L3](L03-late-changes.md)).

| Longest stall in s, in alternating runs on ten cores of an idle machine | `c36d60f` | With the fix |
|---|---|---|
| After the start | 1.4, 1.3, 3.5 | 0.9, 1.4, 2.0 |
| After the rotation | 1.3, 9.9, 11.1 | 1.5, 2.8, 2.3 |

The load generator was a limit in all six of those runs, and `c92d183` wasn't run on that machine.

## What the first fix left

On a busy machine the longest stalls were still 3 to 29 s. A profile of the leader showed no costly handler and no storm of connections. Its time went to polling tasks and passing turns between them. We found three causes by reading, and mended them together, so we don't know the share of each.

- **A task was polled twice for each step.** When it was woken, it was polled only to ask for a turn, and then again once it had one. So the longer the line was, the more each request cost.
- **Every millisecond, all turns were kept back** until one thread had run out of other work. If the kernel preempted that thread, the other had nothing to do.
- **[L3's fix](L03-late-changes.md) made each creation three calls**, where it had been two.

## The second fix

Waking a client's task now only puts it in line, and the runtime hears of it when it has its turn (`rpc/src/scheduler.rs`). Only a poll that took 100 µs or more has its turn kept back. There are eight turns for each thread.

An `Open` that finds nothing is refused with `NoFile`, which has the log's position, and the creation is bound to that look. It needs no `GetRevision`.

| Longest stall in s, on 12 cores of a machine with a load of 60 to 90 | Before | With a draft of the second fix, which had 16 turns | With the second fix |
|---|---|---|---|
| After the start | 6.8, 2.7, 14.1 | 1.3, 0.7, 1.0 | 1.5, 2.3 |
| After the rotation | 11.7, 10.7, 12.6 | 2.7, 0.5, 4.1 | 3.5, 1.8 |

## Test

`cargo test --workspace --test leader a_crowd_that_creates` counts the log's entries, and `cargo test --workspace --test retry_storms a_burst_of_opens` compares the leader's work with that of two calls for each open.
No test judges the cost of a turn, which changes only speed.

## Cost

A light user may wait longer beside a flood than it did with one turn for each thread. The floods of `tallyfs-lab tenants` haven't been run again at full size. `Refusal` has a new variant, and any token that may open a path learns the log's position.

## What is left

The stalls depend on the machine. They were 1.5 to 3.5 s in the runs above, where the leader used only 0.8 of a core while it was behind. In two later runs on 12 busy cores they were 1.2 and 0.7 s after the rotation, and 1.4 and 0.8 s
after the start. That is about what `c92d183` had, but the two weren't run side by side.

To measure it, give `tallyfs-lab run` this scenario:

```toml
name = "opens"
seed = 1
duration_s = 24
settle_s = 25
cluster = { servers = 6, racks = 3, coordinators = 3, chunk_mib = 4 }
files = [{ name = "queue", count = 300, rotate_every_s = 15, keep_generations = 3 }]
expect = [{ metric = "max_stall_ms", window = [0, 12], score = true }, { metric = "max_stall_ms", window = [15, 24], score = true }]

[[producers]]
name = "crowd"
count = 3000
files = "queue"
pick = "per_record"
mode = "open"
mb_s = 10
in_flight = 64
sizes = [{ w = 1, dist = "fixed", kib = 1 }]
```

## Review

These reviews were of the first fix. An independent review attacked the creation that isn't logged, and found no wrong answer (`cargo test --workspace --test leader creations`). A deposed leader doesn't answer it with a file that has been removed, and that test
fails if the leader doesn't confirm. A late copy doesn't undo a removal, even at a new leader. No creation is exclusive, so a retry may rightly get the file that has the name by then. The number of turns wasn't measured again.

By reading only: writers that have a token each still log a creation each. In an open cluster all clients share the lock on a path, so one may wait for a flooder's creation of the same path, which gives up its wait for the log after 10 s.

A review of the second fix saw its test fail before it, with 13.9 s against 6.8. It made the two later runs above, and ran the five `crowds` tests of real processes, which passed. By reading, `NoFile` comes only after the leader has confirmed
that it leads, and after the same check of rights as before. It adds only the log's position, which `GetRevision` already gave.

It also ran `tallyfs-lab tenants` with 100,000 files and 2 s for each flood, on 12 cores of a busy machine, with data on a disk. There was no election, and no coordinator grew by over 274 MiB. **The run missed the limit of 100 ms**: under about half
of the floods, and with no flood too. Its worst p99 was 310 ms. Six floods were then run in turn with a build from before the fix, twice each:

| Median time of an append to a new file, in ms | None | `Stat` | `Open` | `Rename` | `AwaitLease-new` | `Watch` | `Tail` |
|---|---|---|---|---|---|---|---|
| Before | 13, 14 | 31, 30 | 75, 68 | 66, 62 | 106, 109 | 29, 30 | 12, 13 |
| With the second fix | 15, 17 | 38, 32 | 76, 77 | 67, 59 | 101, 119 | 39, 48 | 14, 304 |

Only `Watch` is clearly worse. We didn't trace the 304 ms, and three more runs of `Tail` gave 13 to 15.
