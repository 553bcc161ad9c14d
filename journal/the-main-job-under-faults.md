# The main job under faults

**Found:** no reader missed, repeated or reordered a record, or stopped. Without followers, a writer's stall at a kill is that of 0.3.0. With them it was longer, because their seals no longer gave way to failovers.

## The problem

From level 3, followers [wait for final seals](seals-that-never-change.md#awaited-seals) and for [verdicts](judging-duplicates-once.md). Nobody had run that on real processes with retention and Kafka's clients, or had measured what it costs at a rack's death.

Every figure here is from optimised builds of 0.3.0 and of `a8b58da3`, with disks in memory. All nodes and clients shared four cores of a machine whose load average was 90 to 155.

## Every reader of real logs

[`run_main_job.py`](../docs/internals/testing.md#the-main-job) ran with seeds 1 to 3. Its 3,000 writers sent 4,000 records a second through 16 faults, two of them a rack's death.
The lines were Apache's and nginx's sample logs from Elastic's examples, and the pages were a crawl of Python's and PostgreSQL's manuals.

| Seed | Records, which each kind of reader got once and in order | Files trimmed, of 100 | Longest time from `append` to a follower | To a Kafka group |
|---|---|---|---|---|
| 1 | 573,961 | 100 | 10.5 s | 18.1 s |
| 2 | 568,263 | 97 | 4.1 s | 9.8 s |
| 3 | 572,314 | 99 | 7.3 s | 17.7 s |

Those times include the writer's own wait, and the only gateway is down for 3 s at a time. In the second run, the slowest record was a Kafka producer's, just after the gateway's death.
In the third it was sent to a wide file in the first second of the load. That one and the first run's weren't traced.

Our first check of pools reported missing records, and was wrong. It expected batches to meet, but a worker commits a batch of nothing but duplicates without yielding it.

## One busy file

`speed/followers-at-a-kill` kills the primary three times under 50 MB/s, with chunks of 64 MiB. The runs alternated. Lag is the p99, over the second after the kill, of the time from an acknowledgement to a follower.

| In ms | 0.3.0 | `a8b58da3` |
|---|---|---|
| The longest append at each kill | 55, 36, 34; 29, 29, 33; 32, 28, 32 | 69, 49, 68; 35, 26, 32; 49, 41, 42 |
| Followers' lag at each kill | 97, 176, 198; 181, 173, 171; 155, 156, 173 | 340, 144, 156; 312, 55, 151; 340, 70, 171 |
| The longest append with no followers (`scripts/bench kill --seconds 2 --warmup 3 --fault-at 1`) | 26; 31; 29 | 32; 36; 23 |

The median lag fell from 173 to 156 ms, but the worst rose from 198 to 340. We take it that lag now follows the length of the chunk that has to be copied, where it used to be mostly the delay of 100 ms.
With followers, the median stall rose from 32 to 42 ms, and all stayed under 80. The likely cause is that the copy now starts beside the writers' backlog, on the same cores. We left that, since a head start for writers adds to every follower's lag.

## Thousands of quiet files

`large/20000-files-three-deaths` is too much for four cores. With 2,000 followers, one run of `a8b58da3` had a median append of 266 ms, and stalled for 12 s at the rack's death, though it checked clean and followers' lag was 2.0 s.
So we ran `large/5000-files-followed`, with 1,000 followers, which uses about 80% of the cores. Lag is the p99 over the two seconds after the death.

| In ms, in three alternating runs | 0.3.0 | `a8b58da3` |
|---|---|---|
| A server dies: the longest append | 307, 286, 222 | **440, 473, 420** |
| Followers' lag | 7, 5, 9 | 29, 22, 8 |
| The leader dies: the longest append | 1,002, 938, 981 | 1,032, 1,031, 1,021 |
| Followers' lag | 5, 6, 1 | 3, 2, 5 |
| A rack dies: the longest append | 882, 751, 762 | 880, 798, 1,026 |
| Followers' lag | 2,226, 1,665, 1,596 | 1,614, 904, 1,286 |
| A server dies, with no followers, in two shorter runs: the longest append | 309, 246 | 218, 213 |

So the longer stall comes with the followers. Each looks up its file after a failover, which marks the seal as awaited, and an awaited seal skipped the pause for failovers. About 250 seals were then finalized in the midst of 1,100 failovers.
Most of those followers weren't waiting at all, since a quiet file's seal ends at its commit mark.

**Chosen:** an awaited seal that ends at its mark, in a file with no Kafka producers, keeps its place ahead of other seals but lets a backlog of failovers clear first, for up to a second. Consumers of such a file may wait that much longer for its next numbers.
Not marking such seals as awaited was rejected, since their readers would then queue behind every seal of a dead rack.
A story with 1,800 failovers checks the order, and fails without the change. The figures above are from before it.

### At full size, on a quiet machine

These runs have that change. They had 32 idle cores and tmpfs, and the same scenario with 20,000 files, 4,000 followers and 2 MB/s. Every run checked clean.

| In ms, in three alternating runs | 0.3.0 | `a0fdabf0` |
|---|---|---|
| A server dies: the longest append | 653, 523, 598 | 629, 695, 722 |
| Followers' lag | 185, 145, 75 | 179, 135, 208 |
| The leader dies: the longest append | 1,137, 1,038, 1,093 | 1,104, 1,113, 1,114 |
| A rack dies: the longest append | 2,311, 1,842, 1,843 | 2,549, 1,983, 1,932 |
| Followers' lag | 2,000, 1,738, 1,671 | 1,631, 1,971, 2,111 |
| One busy file, whose primary is killed (`scripts/bench kill --seconds 8`): the longest gap | 42, 37, 50 | 39, 53, 47 |

So waiting for final seals costs followers little. With one file the stall is as it was. With 20,000 its median is 16% longer at a server's death, and 8% at a rack's, which three runs can't tell from noise.

We also ran `large/5000-files-followed` up to its first kill, three times alternately, on four cores that compilers shared. The longest append was 2,031, 1,509 and 1,122 ms at `90341944`, which has the change, and 732, 524 and 455 ms with 0.3.0.
Those cores were overloaded, and a run's median append was 48 to 96 ms against 27 to 44. So the runs don't isolate the seals. But the newer build lost every pair, and why it does worse when short of CPU is untraced.
