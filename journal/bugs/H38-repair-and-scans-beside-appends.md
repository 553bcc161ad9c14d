# H38: Repair and scans beside appends missed their limits on slow disks

## How it showed

`disk/repair-beside-appends` and `disk/scans-beside-appends` missed a limit in every run since the disks have had [one log](../one-log.md). Nothing in CI judged how repair and appends share a disk.

## Cause

- A copy synced each turn's bytes. A turn beside appends is 256 to 500 kB, so on these disks its sync took about as long as its write.
- Each request moved the limit on the disk's window half-way to what that request suggested. A read that the page cache answered doubled it, and appends then waited behind up to 2 MiB.
- Readers hedged reads that were only queued, and the disks read about a tenth more than was delivered. A client's average latency began at zero, and a read's delay was fixed when it was sent.
  So a new reader asked all three replicas for its first reads, and went on hedging while its average caught up. With hedging switched off, scans got 58% of the spare bandwidth, and not 48 to 52%.

## Fix

- A copy writes whole blocks past the page cache, and syncs every 4 MiB and at its end (`Mode::WriteThrough`, `store/src/receive.rs`). Where a file system has no direct writes, each is synced as before.
- Beside appends, a request moves the window's limit an eighth of the way. Its target is 19 ms and not 16, and it is at most 1.25 MiB, or 512 KiB for routine repair (`store/src/state/queue.rs`).
- A client's average latency begins at its first sample, and a waiting read goes by the average as it is now (`until_read_is_slow` in `client/src/read/fetch.rs`). This came after the runs below.
  By itself that gave 51 to 57%, since the server that lost a needless hedge was still tried last for 10 s, which crowded readers onto the others. That now ends if its answer comes within the current delay (`finish_losers`).
  Allowing a client only one hedge at a time, and waiting longer before its first sample, were also tried. Both gained little or nothing, and were dropped.

The window's figures were chosen from 15 runs of these two scenarios, so they are fitted to them. The runs below came afterwards, two at a time on a busy machine, with the optimized development build.
No limit, workload or seed of a scenario changed.

| Scenario | Measure | Limit | At `c36d60f` | Three runs after |
|---|---|---|---|---|
| `repair-beside-appends` | p99 in the repair's first 5 s, ms | 50 | **56.5** | 42.0, 42.9, 41.4 |
| | p99 after that, ms | 50 | 45.0 | 35.7, 35.1, 35.3 |
| | Repair, s | 11.5 | **14.0** | 9.5, 8.4, 8.6 |
| `scans-beside-appends` | p99 during the scans, ms | 50 | **55.1** | 44.5, 42.2, 43.4 |
| | Scans, MB/s | At least 332 | 347 | 368, **325**, 366 |

## Test

    cargo test --workspace --test repair_beside_appends

This is the scenario of repair in simulated time, on drives that serve reads, writes and syncs one at a time. Appends' p99 during the repair must be under four times what it was before, and the repair must take under two and a half times
what the disks' spare bandwidth allows. With the window's limit switched off, the first ratio was 7.2. With a sync in each turn, the second was 2.9.

`scans_get_half_of_the_spare_bandwidth…` failed before the fix of hedging. With that fix, and before the fix of L33, its 16 seeds gave scans 55 to 58% of the spare bandwidth.

## Cost

A read to a slow replica is hedged later if the client's other reads are slow too. A copy leaves nothing in the page cache. Beside appends, a fast disk's scans and drains have at most 1.25 MiB in flight, where they had 2 MiB, and that was not measured.

Repair on a fast disk was measured with this fix and those of H2 and [H6](H06-small-records-on-spinning-disks.md) together. Eight servers shared one real disk with compilers, took 10 MB/s of 1 KiB records, and lost a rack with 660 MB on it, with no budgets.
The runs alternated, and only the earlier program was a release build.

| | At `c36d60f` | After |
|---|---|---|
| Repair, s | 0.80, 0.86, 0.66 | 0.45, 0.90, 6.22 |
| p99 before the fault, ms | 10, 8, 9 | 13, 21, 116 |
| p99 during and after the repair, ms | 36, 18, 46 | 21, 25, 316 |

The third run was slow before its fault too, and that wasn't traced. The p99 before the fault was higher in all three, which may be the syncs that H6 adds for small records.

## What is left

The scenario on real processes still misses now and then. With the fix of hedging, on a busy machine, scans got **331**, 337 and 350 MB/s against the limit of 332. The rest of that gap wasn't traced.

All the figures for hedging are from before the fix of L33, which gives most of these commit groups a second sync. With that sync the simulated test misses its limit again, with 41% in its first seed, so it is still marked as expected to fail.

Repair takes about 2.1 times its least possible time, against the test's limit of 2.5. A trace shows its busiest disks at work for over 90% of that time. The appends' syncs take about a third of each drive, and the least possible time allows nothing for them.
Twice as many copies at once gained nothing, and a window of 768 KiB gained 2% and lengthened appends, so neither was kept.

## Review

An independent review ran both simulated scenarios under eight seeds. No load on the machine can change their outcome, but a change to the code can move them within these ranges.

| Measure | Limit | Eight seeds |
|---|---|---|
| Appends' p99 during repair, as a multiple of that before | 4 | 1.7 to 2.1 |
| Time of repair, as a multiple of the least possible | 2.5 | 2.08 to 2.43 |
| Appends' p99 during scans, ms | 50 | 39.6 to 40.5 |
| Scans' share of the spare bandwidth | At least 50% | 47.4 to 52.5%, and five missed |

That was before the fix of hedging. Copies under `Mode::WriteThrough` went through the store's random crashes, and none was found torn under its real name.
The review only read how Linux's side of that mode is opened and synced, and cut no real power.

After the fix of L33, a second review ran the test of repair under 13 seeds. Appends' p99 grew 2.2 to 3.1 times, against the limit of 4. Repair took 1.94 to 2.34 times its least possible time in 11 seeds, and 2.49 times in the test's own, against the limit of 2.5.
In the remaining seed the measurement ended before any copy was counted. The review only read the fix of hedging, and found no fault.

## With turns

Since reads [take turns with commit groups](../turns-on-a-spinning-disk.md), the simulated scans get 37 to 40%. These groups take two syncs of 5 ms, so by our arithmetic no turn gives scans half and appends 50 ms. A pool would, but this disk has none, since it doesn't seek.

Since [a turn is timed as a whole](../births.md#timing-a-turn-as-a-whole), they get 45% in the first seed. Longer turns gave 50 to 52% at a p99 of 48 ms, so that arithmetic was a little too gloomy.

## Outcome

With [turns by deadline](../turns-by-deadline.md), the simulated scans get 52 to 56% in all 16 seeds, at a p99 under 50 ms, and the test has lost its mark. The lab's two scenarios weren't run again.
