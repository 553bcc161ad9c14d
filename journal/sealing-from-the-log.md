# Sealing from the log

**Seals that wait together share one pass over the log.** **A replica that lacks only the end of its sealed chunk fetches only that.**

A restarted replica must verify its bytes for its seal, and its extents lie mixed with all the others'. In a test of 50 replicas with 2,000 extents, scanning each by itself took 1,850 reads. Shared passes take under 200.
We built no other option. Draining first would cost a sync for each replica in each segment. Verifying every unsealed replica at the start would make the first seal wait for a log of any size.

`disk/restart-spinning-many-files.toml` cuts the power under 300 files. These are runs on a busy machine:

| | Read by the three disks | Tails' lag after the cut, p99 | Longest stall |
|---|---|---|---|
| A file for each replica, one run | 4,992 MB | 17 s | 15 s |
| The log, replica by replica, with an earlier queue, in one run that was 25 s shorter | 364 MB | Some never caught up | |
| The log, in shared passes, with an earlier queue, one run | 2,651 MB | Some never caught up, and 230 chunks still lacked a replica at the end | 13 s |
| The same with the present queue, five runs | About 3,050 MB | 9 to 456 ms | 9 s |

In a trace, all 300 fences arrive during the pass for the first, which takes 0.7 s. The second pass takes 6 s, and the adoptions about one more.

## The copies

We guessed that the scans were all of the delay, and then suspected the syncs of the drain and of the adoptions. It was the copies, and the new queue had only hidden them: with the earlier one, the disks were far behind when the power failed.
`disk/restart-spinning-overloaded.toml` puts them behind on purpose. Each disk then has a different end of each chunk, the seal takes the longest, and about half of the replicas are a few frames short.
Each of those was replaced by a whole copy, which costs its source a seek for every extent, or about a second for 3 MB. With many under way they hardly finished, probably because their fetches timed out.

So a replica that a seal has just verified, and that lacks at most one fetch's worth of the chunk, has those frames added to its file. They must lead from its digest to the seal's. Anything else still gets a whole copy.

| | Seeks | Tails' lag after the cut, p99 | Chunks that lacked a replica at the end |
|---|---|---|---|
| A file for each replica, one run | 20,900 | 23 s | None |
| The log, with whole copies, two runs | 21,800 and 21,900 | 1 s and 8 s | 117 and 182 |
| The log, with only the ends fetched, two runs | 10,900 in both | 0.2 s and 1.5 s | None |

Three more runs, one with whole copies and two without, shared their cores with compilers, so that the load generator was late for half of the time. Writers stalled for 40 to 50 s, and all three failed. That hasn't been traced.

Two costs remain. A whole copy of an undrained chunk still seeks for every extent, as after the loss of a disk. And a pass seeks over every gap of more than 32 KiB, so by our estimate one for a tenth of these replicas takes longer than one for all.

## The drain gives way

A seal's pass and a copy each ask for their next turn only once the last has ended. A drain that was under way therefore got every other turn, whatever the classes' shares: 45 of 90, in a test of the queue.
It now stops reading while a seal has a replica locked, and beside repair it pauses for twice as long as each read took.

| `restart-with-open-chunks.toml`, in seconds until every chunk has three replicas. The limit is 39 | Before | After |
|---|---|---|
| Load average 40 to 100 | 30.9 to 35.3 in 8 runs, and over 46 in one, which left three chunks a replica short | 31.3 to 32.0 in 4 runs |
| Load average 190, side by side | 45.2, 45.5, and twice over 46 | 37.5, 40.3, 43.7, and once over 46 |

That is too few runs to show that the drain caused the one early miss. On a starved machine the scenario fails either way, and at a load average above 250, where a server took up to 27 s to start, it failed in all six runs.
A pass has one read in flight, so the drive probably idles whenever a thread waits for a core.
