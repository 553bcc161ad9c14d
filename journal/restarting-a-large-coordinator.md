# Restarting a large coordinator

**The target of 10 s is still missed.** With 300 million chunks, 48,000 disks and 20,000 leases, a restart took 78 s. We profiled the table and the fleet separately, and the fleet is the larger part. Only the table's part was shortened.
Every figure here is from a machine with a load of 70 or more on 32 cores, and the full size wasn't run again.

## The table

One member had 30 million chunks in 1.6 GB. Two thirds of the CPU time of loading them is the kernel's, mostly for page faults. Directories' sizes didn't show in the profile, since they are counted from files' totals.
The one thread that adds pages to the table went through every row three times, to check its disks and to count it. The eight threads that decode pages now do that.

| Step | Three runs, in s |
|---|---|
| Loading, before | 1.52, 0.95, 1.19 |
| Loading, after, in turn with those | 0.63, 0.84, 0.90 |
| The election, and replaying the log | About 0.6 |
| The killed process's exit, which frees its memory | 0.3 to 0.5 |

By extrapolation, 300 million chunks take about 12 s. Huge pages cut the exit to 0.03 s, but doubled the loading, so they lost again.

## The fleet

We had guessed that the chunks were the cause. But with only 2 million chunks, and the same servers and leases, new clients still waited 29 s to append and 38 s to read.

    tallyfs-lab scale table --chunks 2000000 --disks 12 --leases 20000 --coordinators 1 restart

- The member took 5 s from listening to leading, with a core busy in the catalog's maps. We take that for the replay of its log.
- The lab's leases have never had an append, so a new leader announces each again. That takes a new connection to each of 4,000 servers, and a further heartbeat from each, while all of them are reconnecting.
- The leader got less than one core. Its notifications failed, and it ended about 19,000 leases because a server "didn't take up the new lease". Their fences were late too, so it skipped most of them. That took 20 s.

A lease that has reported an append isn't announced again, so a real cluster should have far fewer of these. That wasn't run.

## What to try next

1. Announce an inherited lease only once a client asks for it.
2. Take a snapshot by the time that the log took to apply, and not only by its bytes.
