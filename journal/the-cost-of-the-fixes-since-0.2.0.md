# What the fixes since 0.2.0 cost the main job

No cost to throughput showed, but the disk's slow spells would hide a small one. 1542b66d and f8779cfb ran in turn on an idle machine with 32 cores and one disk, which the load saturated. Later commits weren't measured.

    scripts/bench orchard --seconds 10 --max-disk-gb 25

| Three runs each | 1542b66d | f8779cfb |
|---|---|---|
| MB/s | 146, 332, 147 | 343, 150, 142 |
| p50, ms | 373, 141, 378 | 140, 876, 897 |
| p99, ms | 6,853, 3,566, 6,107 | 2,894, 2,732, 2,734 |
| Servers' CPU seconds for each GB | 21.0, 15.0, 21.3 | 10.6, 14.3, 15.7 |

In the slow runs the median more than doubled, and the p99 more than halved. Every acknowledged record was read back in every run.

## A site's power cut

An independent test cut the power to every node of f8779cfb, on the defaults, and left one coordinator and one of twelve chunkservers dead. It had 3,000 writers of real logs on 300 files, and 600 followers.
The writers resumed unaided 41 to 45 s after the power returned. 51 files waited for the `server forget` that the alarm printed, and were whole 2.4 s after it. None of the 457,599 acknowledged records was missing, repeated or reordered.
