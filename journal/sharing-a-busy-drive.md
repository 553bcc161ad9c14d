# Sharing a spinning disk between appends and the drain

**Chosen:** commit groups and the drain's writes take turns on a slow drive, and a log on flash is drained a replica at a time.

## The problem

A modelled disk of 150 MB/s, with 8 ms for a seek or a sync, should take 30 MB/s to 300 files with time to spare. The log needs a fifth of its time, the drain another fifth, and the drain's 14 seeks a second about a tenth.
Yet the p99 was 408 ms, or 4 s on a busy machine, and flat out the disk made 12 MB/s. A run in the lab takes minutes to build and is distorted by other work, so we made `crates/store/tests/slow_spinning.rs`, which
puts one store under the same load in simulated time and takes five seconds. Unless a figure says otherwise, it is one seed of that. Commit `99d73368` has a switch for each option.

## What the traces showed

1. **The queue learned the wrong rate.** A commit group was timed together with the drain's write that it had queued behind. That shrank the next group, and the drain's turns too, since they are sized by the same rate.
2. **The two drains spoiled each other's work.** A forced drain of a segment locks a replica for a moment. The drain from memory took that for a change, and dropped the run, which then had to be read from the log as well.
3. **A routine drain fed itself.** Its short reads slowed the runs until memory overflowed, which left it more to read.

| Change | p99 at 30 MB/s, ms | Flat out with a full log, MB/s | Kept |
|---|---|---|---|
| Groups and runs take turns | 380 to 204 | | Yes |
| Each drain waits for the other to finish a replica | | The same 27, but the log's live bytes stopped growing | Yes |
| A forced drain takes the runs' long turns | | 24 to 27 | Yes |
| Turns twice as long in a flood | | 31 to 35, with a log of 2 GiB | |
| Three times as long, and eight runs at once | | 39 | Yes |
| A routine drain gives way, and turns grow as memory fills | 352 to 152 from 70 s on, timed together | | Yes |
| A quiet file's last extent is drained too, so that segments die sooner | 193 to 215 | 35 to 34 | No |
| Run turns of 28, 35 and 45 ms | 151, 152 and 150 from 70 s on | | 40 |

## What stands in the way of 150 ms and 45 MB/s

An append waits for the group before its own, one turn of the drain, and its own group. For the first 55 s no segment has died, so each group takes [two syncs](one-sync-for-each-group.md) and two seeks, and the p99 is about 195 ms. After that it is about 150.
The lab adds the time of the real calls to its model, and had 283 ms.

Flat out, each MB/s takes 1.33% of the disk for its two writes, about 0.45% for the drain's seeks and syncs with 224 MiB of memory, and 0.2 to 0.7% for the groups' own. That allows 40 to 50 MB/s.

## Why a generation of files takes 10 s to remove

`sustained-spinning-many-files` and `sustained-slow-many-files` replace 300 files every 5 s. With prompt removals, the simulated store takes 36 and 55 MB/s of that load. The lab gets 13 and 28.
A trace of one server's system calls showed 193 saves of the identity file in 12 s, and one generation being deleted in that time. Removing an open file fails its lease over, and each replica then adopts the seal.
That takes five syncs, two of which save the coordinators' log position (S19), and 60 files a second would need more syncs than the disk has. Meanwhile the log fills with records that should be dead.

Adoptions that wait together now share a save, and deletions share their syncs 128 at a time. **Neither changed the lab's rates, so this is only part of the cause.** We first guessed that the fence itself saves the position, but it doesn't.
The next step is to time one removal through the leader, and to skip the adoption for a file that is about to be purged.

## A log on flash

Draining from memory would cost 41 seeks a second at 90 MB/s, which with the bytes themselves is the whole disk, and a server with many disks has only a quarter of that memory for each. But flash can be read in any order.
So the drain now gathers up to 16 MiB of one replica from the log, and keeps no long runs in memory.

| The log | MB/s | p99, ms |
|---|---|---|
| 2 GiB | 70 and 80 | 7 |
| 2 GiB | 90 | 333 |
| 4 GiB | 90 | 8 |

A wrong guess was that 2 GiB would do for 90 MB/s, and a run of 60 s seemed to agree. But a segment is freed only once all 300 of its replicas have had their turn, so the log has to hold two such passes of about 15 s.
