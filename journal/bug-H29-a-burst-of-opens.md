# H29: Recovery from a burst of opens had become several times slower (partly open)

## How it showed

An open cluster had six servers, and three coordinators with two threads each. 3,000 clients each picked one of 300 files for every record of 1 KiB, at 10 MB/s in all, and all the files rotated at 15 s.
The longest stall after that was 0.9 s at `c92d183`, in one run. With H1 fixed, it was 14 to 15 s in three runs, and 19 to 22 s after the start. Nothing was lost.

## Cause

Both causes came with [the leader's fair queues](sharing-the-leader.md), in `14c24a5`. We found them by switching parts off, and not by bisecting. These are the longest stalls in seconds, mostly of single runs on a busy machine.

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

## Fix

Clients get 16 turns for each thread, within 1 ms (`rpc/src/scheduler.rs`). Unauthenticated connections get what they got before.

Only one creation of a path is proposed at a time for each token, and one that finds its file is answered as a read (`coordinator/src/service/namespace.rs`). It needs no log entry, since a late copy of it is
refused if the name has been removed since its caller looked ([L3](bug-L03-late-changes.md)).

| Longest stall in s, in alternating runs on ten cores of an idle machine | `c36d60f` | With the fix |
|---|---|---|
| After the start | 1.4, 1.3, 3.5 | 0.9, 1.4, 2.0 |
| After the rotation | 1.3, 9.9, 11.1 | 1.5, 2.8, 2.3 |

The load generator was a limit in all six of those runs, and `c92d183` wasn't run on that machine.

## Test

`cargo test --workspace --test leader a_crowd_that_creates` counts the log's entries. No test judges the number of turns, which changes only speed.

## Cost

A light user waits longer beside a flood. When the queue was built, this setting gave a new file's first append a median of 21 ms under a flood of `Stat`, and 40 ms under `List`, against 12 and 29 ms with one turn.
The floods of `tallyfs-lab tenants` haven't been run again at full size. No format changed.

## What is left

**On the busy machine the fix was not enough.** In two runs there, with a load of about 80 and a test of floods running too, the longest stalls were 3.0 and 29 s after the start, and 12 and 18 s after the rotation.
Nothing was lost. With no turns at all, that machine had given 1.0 and 1.3 s, so some of the queues' cost is still unexplained, and the repeated creations were not the whole cause of the stall at a rotation.
Those two runs also had [L3's fix](bug-L03-late-changes.md), which adds a round trip to each creation, and the first table's runs didn't.

`cargo test --workspace --test retry_storms a_burst_of_opens` is expected to fail, and shows that round trip. A simulated leader that has a fixed budget of steps takes 8.9 s over 4,000 opens of missing files,
and 6.3 s with the two calls that `c92d183` made for each. No deterministic test can show the queues' cost, since they charge for the time that a poll takes, and in the simulator that is zero.

To see all of it, give `tallyfs-lab run` this scenario:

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

An independent review attacked the creation that isn't logged, and found no wrong answer (`cargo test --workspace --test leader creations`). A deposed leader doesn't answer it with a file that has been removed, and that test
fails if the leader doesn't confirm. A late copy doesn't undo a removal, even at a new leader. No creation is exclusive, so a retry may rightly get the file that has the name by then. The number of turns wasn't measured again.

By reading only: writers that have a token each still log a creation each. In an open cluster all clients share the lock on a path, so one may wait for a flooder's creation of the same path, which gives up its wait for the log after 10 s.
