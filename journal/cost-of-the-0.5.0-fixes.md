# What the fixes of 0.5.0 cost

We ran 0.4.0 (`348952f1`) and the fixes up to `7b7558a7` alternately, three times each, on an otherwise idle VM with 32 EPYC cores. **Later fixes weren't timed.**

- A starved leader is replaced in about 3 s, where 0.4.0 took 8 to 17 s. **How far appends fell meanwhile wasn't measured.**
- The main job's best runs are alike. But each build held 1,050 MB/s in only one run of three, so these runs can't rule out a cost.
- A lone append is unchanged. The longest append at a primary's death was 1 to 3 ms longer in each pair of runs.

Both were release builds without LTO, and the unused gateway and Kafka crates weren't optimised. Each build ran its own clients, and all data was on tmpfs.
A run made the three measurements below in turn. 0.4.0 went first, and no run was thrown away as a warm-up. The host took 3.5 s of CPU from the fixes' first run, and at most 1.1 s from each of the others.

## The main job

    scripts/bench engine --warmup 18 --rate 1050:20

Six chunkservers and five coordinators had twelve cores. The rows are in the order in which they ran, and bold figures miss 50 ms.

| Run | Build | Acknowledged, MB/s | p50, ms | p99, ms | Longest, ms | Servers' CPU, s/GB | Records never sent |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 617 | 336 | **16,073** | 22,233 | 12.29 | 352,404 |
| 1 | The fixes | 906 | 692 | **9,298** | 17,072 | 10.14 | 71,123 |
| 2 | 0.4.0 | 1,034 | 15.9 | **1,717** | 3,453 | 9.22 | 0 |
| 2 | The fixes | 1,050 | 9.4 | 20.7 | 39 | 7.88 | 0 |
| 3 | 0.4.0 | 1,050 | 9.5 | 20.1 | 38 | 7.86 | 0 |
| 3 | The fixes | 1,037 | 9.6 | **678** | 1,355 | 8.17 | 0 |

Every acknowledged record checked clean, and no append failed. No run counted as `steady`, since the logs were still growing, and a rate counts as held only after a minute.

**The fixes' better medians are no gain.** The first four rows improve one after another, whichever build ran, and 0.4.0 always ran earlier.
The first run on a fresh VM also fell behind when we timed [the keepers](keepers.md#the-measured-cost). The VM's first use of its memory may be the cause, but we didn't test that, and it wouldn't explain the last row.
A comparison that is to show a few percent needs a warm-up run and a lower rate.

## A slow leader and a rack's death

This is an independent test's script, which found [H1430](bugs/H1430-a-slow-leader-kept-leading.md). Eight chunkservers in four racks and five coordinators share seven cores, with TLS, and the load has four more.
10,000 clients each append 1 KiB every 5 s to 300 files of uneven popularity. Another 2,000 write to 20,000 quiet files, each of which gets a record every 20 s, and 8,000 consumers read those.

From 24 s to 46 s the leader has three cores, and is stopped for 77 ms of every 100. At 28 s the two servers of one rack are killed. The load ends at 48 s, and its records weren't read back.
The figures come from the nodes' logs, and a cell lists the runs in order.

| | 0.4.0 | The fixes |
|---|---|---|
| Seconds from the start of the starving until another member led | 8.4, 11.2, 17.1 | 3.0, 3.4, 2.7 |
| How the lead moved | An election, with no hand-over | A hand-over |
| Live servers that a failover blamed | 0, 2, 0 | 0, 0, 1 |
| Failovers that blamed them, of 6,000 to 8,000 | 0, 30, 0 | 0, 0, 1 |
| Live servers that were declared missing | 0, 0, 0 | 0, 0, 0 |
| Times that a live server was out of touch with the leader | 8, 9, 8 | 0, 0, 0 |
| Seconds for which appends were below half their rate | Not measured | Not measured |

In 0.4.0's third run the slow leader stopped leading after 10.0 s, and was elected again 0.8 s later. No node crashed in any run.

**The script's meter of appends failed in all six runs,** because it needs `nft`, which it didn't find on that VM. The script still printed 0 s for both builds, from no samples, and that figure means nothing.

With the fixes, the lead always moved before the rack died. So these runs don't show how a leader that is still slow copes with a rack's death.

## A lone append, and a primary's death

    scripts/bench lone --dir /dev/shm --warmup 2 --seconds 3
    scripts/bench kill --dir /dev/shm --warmup 2 --seconds 6

The second has 500 writers on one file at 50 MB/s. Both had all 32 cores, and every record checked clean.

| ms | 0.4.0 | The fixes |
|---|---|---|
| The p50 of a lone 4 KiB append | 0.39, 0.35, 0.40 | 0.35, 0.38, 0.37 |
| Its p99 | 1.50, 1.38, 1.66 | 1.41, 1.49, 1.46 |
| The longest append when the primary is killed | 14.6, 11.7, 16.3 | 17.2, 14.1, 17.3 |
| The longest time with no acknowledgement for that file | 16.7, 13.4, 18.2 | 18.8, 15.2, 18.2 |

The fixes' median for the longest append is 0.9 ms above 0.4.0's worst run. The ranges overlap, so three runs don't settle whether that is a cost.
