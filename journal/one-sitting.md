# Comparing six systems in one sitting

**Chosen:** `testing/peers/compare` gives whole minutes to this build, 0.1.0 and BookKeeper, and steps of 6 s to the baseline and Kafka. BookKeeper flushes and deletes in small steps.

## The problem

The disk's speed drifts by a third from one minute to the next, and differs more between VMs, so only alternating runs can be compared. We had one machine for 50 minutes.
And BookKeeper had held only 20 MB/s in its one sustained run, where it held 200 in a burst. That was more likely our fault than its own.

## Being fair to BookKeeper

Its configuration file advises a separate disk for the journal, which this machine doesn't have. For a shared disk, it says that smaller and more frequent flushes of the entry log reduce spikes.
Each row is one run on the same VM, in this order, with followers and retention. The steps lasted 7, 16 and 7 s, which is too short for the space to level off.

| Settings | p99 in ms at 45 MB/s | At 90 | At 160 | Seconds that the VM's CPUs waited for their host |
|---|---|---|---|---|
| As before: journals of 512 MiB, entry logs of 128, a flush each second, compaction at 100 MB/s, a ledger for each 4 MiB | 50 | 77 | 3,693 | 173 |
| Direct writes to the entry logs | 99 | 120 | 143 | 77 |
| Its default collection and file sizes, which delete nothing in so short a run | 13 | 454 | 3,217 | 71 |
| **Journals and entry logs of 32 MiB, a flush every 300 ms, collection every 2 s** | **9** | **15** | **14** | 20 |
| Its default group commit of 2 ms, and the journal dropped from the page cache | 34 | 34 | 72 | 1 |
| Its default flush, every 10 s and all at once | 157 | 94 | 87 | 1 |

From the second row on, a file kept its ledger for at least 2 s, and any compaction was limited to 10 MB/s. The first three rows had a starved host and prove little, but the chosen row beat the last two, which had a better host than it did.
Its three changes weren't timed separately. A further run of 140 s at 80 MB/s, in memory on a busy machine, showed that this slower compaction keeps the space about level.

So **the 20 MB/s came from our settings and a starved host, and says nothing about BookKeeper.** Reading the driver showed one more unfairness: an append waited for ZooKeeper whenever the next ledger wasn't ready. All six rows have that mended.

Kafka keeps segments of 64 MiB, since it syncs each one that it closes.

## What fits in the time

- **The default chunks of 64 MiB don't fit.** Giving 300 files half a chunk each takes 30 GB and 70 s, and the logs then grow for minutes. The sitting uses chunks of 4 MiB, with which they level off in under a minute.
- **A ladder of minutes doesn't fit either.** A round has two minutes for this build, two for BookKeeper and one for 0.1.0, which needs a minute to begin draining. The next round moves up one rate if all were held, and down one if none was.
- We considered climbing in short steps and then confirming the best for a minute. Short steps overestimate, so the number of minutes would have been unknown, and each would have begun with an overload's backlog.
- **The baseline can't run the same workload.** Its benchmark has no followers or retention, and today's client can't speak to it. It only appends, and reads everything back afterwards, which favours it.

## What the sitting showed

[The report](performance-before-0.4.0.md) and [its data](one-sitting.csv) have the figures. The sitting took 48 minutes after its builds, and was stopped after the first round of text, Kafka's tools and the peers' bursts. No run failed its check.

- **Our headline fell from 160 MB/s to 90.** The 160 came from windows of 20 s, of an earlier build on another VM. Here 120 MB/s had a p99 of 9 ms while the logs grew, and 70 to 94 ms in each of three minutes of cleaning. That build didn't run here, so a regression since then isn't ruled out.
- **Short steps flattered BookKeeper too.** After 14 ms at 160 MB/s in the trial above, it missed at 90 over a minute. Its settings were chosen on short steps, so better ones may exist. Its one minute at 65 MB/s counts although its space was still growing.
- **We guessed the first rates too high.** The first round began at 120 MB/s, where neither held. So 90 MB/s has two minutes of ours, and 65 has one of BookKeeper's. And 0.1.0's single minute at 90 had 55 ms against our worse 48, so our lead over it is slight.
- The host was short of CPU around our first two ladders. The VM's CPUs waited 138 and 91 s in those four minutes, against 1 to 29 s for the other ladders. But the third had only 1 s, and also missed at 120.
- **The minute of text was wasted,** in the way foreseen above. It took the best short step, 1,100 MB/s, which was also about the most that the machine could do. A minute at 720 would have tested the targets of three times the incompressible rate and twice Kafka's.
- The gateway took 244 MB/s from Kafka's producers, where [an earlier build](performance-during-0.2.0.md#kafkas-own-tools) took 412 to 585. One run of 4 s can't tell a slow spell of the disk from a regression.
