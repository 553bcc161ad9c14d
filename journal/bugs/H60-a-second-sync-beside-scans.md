# H60: A commit group's second sync slows appends beside scans

## How it showed

With the fix of [L33](L33-two-damages-in-the-last-group.md), the simulated scenario of scans beside appends gave appends a p99 of 103 ms, where it had given 40 and its limit is 50. The scans got 42% of the spare bandwidth, where they had got about 50%.
Those drives take 5 ms for a sync, and serve one request at a time. The lab's `disk/scans-beside-appends` and `disk/repair-beside-appends` were [run only later](#later-runs).

## Cause

A group that doesn't fit in earlier filler takes two durable writes, and each queues behind the reads in the disk's window. An append waits for the group before its own too, so it waits for four windows and not two.

## Fix

Reads now [take turns with commit groups](../turns-on-a-spinning-disk.md). None begins while a group is in flight, the next group's appends are chosen only once the reads have ended, and a turn is sized so that it and two groups take 40 ms.
The simulated p99 is 44 ms. The scans get 37 to 40% of the spare bandwidth, which is a little less than before, and is [H38](H38-repair-and-scans-beside-appends.md). The lab's two scenarios haven't been run again.

These earlier tries failed. The window was made to give no turn until a group's last write had begun, which gave 91 ms and 35%. Giving none until that write had ended gave 78 ms and 30%. Both were removed.

An independent review built filler ahead of every group whose bytes take less time than a sync. It was measured on seeds 0 and 1, and removed:

| Form | p99, ms | The scans' share |
|---|---|---|
| No such filler, and a window that allows for only half of a group's measured sync time | 101, 101 | 42%, 38% |
| A group's own write tops the filler up to three groups' worth | 118, 113 | 24%, 27% |
| The same, in segments so long that none filled during the run | 53, 52 | 31%, 33% |
| Eight groups' worth whenever the filler has run out, in those long segments | 94, 95 | 41%, 40% |

The third form is the best that filling the spare segment in advance could give. It still misses the limit, takes a fifth of the scans' share, and writes the log two to three times over.

One sync can do only where filler is already under the whole group. A write that is cut off may miss any of its sectors, so over zeros it can leave exactly what zeroed sectors leave in a confirmed group, whatever is in any fixed place.
Sharing a sync between one group's lead and the next group's body wasn't built. An append would still wait for three windows, which is about 75 ms here.

The fix of L33 stays, since lost data is worse than a slow append.

## Test

    cargo test --workspace --test repair_beside_appends within_50_ms

## Cost

Nothing is lost, and no lease is failed over.

## Later runs

These were of `335fd04`, which has the second sync of [L33](L33-two-damages-in-the-last-group.md), on an idle machine. `disk/repair-beside-appends` missed its p99 of 50 ms in both of two runs, with 64 to 81 ms, and met its other limits. One run of `disk/scans-beside-appends` had a p99 of 102 ms, and its scans got 305 MB/s of the 332 that it asks for.
