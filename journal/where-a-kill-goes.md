# Where the time goes when a primary is killed

**Chosen:** a failover waits for six syncs, where it waited for nine. That doesn't give the target of 100 ms a good margin, since the largest part is the kernel's.

## The problem

The longest append of `scripts/bench kill` was 56 to 152 ms, where 0.1.0 had 81 to 98. [Earlier runs](witnesses.md#on-real-processes) hadn't found the cause.

## What an append waits for

The counts of syncs come from a trace of every call in the simulator, with syncs of 10 ms.

| Step | Before | After |
|---|---|---|
| The kernel frees the killed process's memory, and only then closes its sockets | 40 to 50 ms | The same |
| The first secondary's report commits the lease's end | 1 sync | 1 |
| The second secondary's report commits the same end again, and the seal queues behind it | 1 | 0. It shares the first one's outcome |
| The fences, and then the seal with the next grant | 1 | 1 |
| The witnesses save the grant, while the new replicas are told | 2, or 20 ms | 0. They sync beside the first append |
| The new replicas' files are named | 1 | 1 |
| A disk's first commit group: its filler, its body and its lead | 3 | 3 |
| The whole append, in simulated time | 93 ms | 67 ms |

All the round trips together took 3 to 7 ms, and no back-off was on the path. An earlier try at dropping the witnesses' wait showed no clear gain, since the runs varied by more than that.

**The kernel's part** is about 0.25 ms of CPU for each MB, and the primary had 140 MB. A bare process of that size took 36 ms to close a socket, and one of 500 MB took 135. A primary of 0.1.0 took as long as today's.
These were measured on a busy VM. A panic or an out-of-memory kill should pay the same.

**The backlog** then has to be written, at 50 kB for each millisecond of the stall. An idle disk first times a sync with a group of one append, and then writes groups of about 1 MB, with two writes each.

## On real processes

One release build ran with and without both changes, in turn, with its disks in memory. The machine's load was about 70 on 32 cores, so these runs show no gain or loss, and their syncs cost nearly nothing.

| | Longest append, in ms |
|---|---|
| Without | 96, 163, 81 |
| With | 75, 180, 98 |

## Options that weren't built

| Option | Why not |
|---|---|
| Huge pages for the heap. A coordinator of 1.7 GB then died in 30 ms, and not 400 | They [double a chunkserver's memory](cost-of-a-record.md) |
| A helper process that shares the address space, and so frees it after the sockets have closed | Every tool would show two servers, each with all the memory |
| Fencing before the lease's end is committed | It saves one sync, but changes a safety rule |
| Writing a segment's first filler ahead of need, and a longer first group on flash | These would save about three writes, and are the next to try |
