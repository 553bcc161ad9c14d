# Two open questions of speed

Both were measured on an otherwise idle VM with 32 cores and one virtio disk, at commit `b4861ce`.

## Whether the logs level off on flash

They do. `scripts/bench sustained --chunk-size 32MiB --rate 100 --slo-ms 0 --warmup 240 --seconds 90` ran once, and its steady load began at about 60 s. The figures are GB, for all six servers.

| Seconds | Replicas' recorded lengths | `log/` | Live in the log | `chunks/` | Drained so far |
|---|---|---|---|---|---|
| 50 | 14.9 | 0.0 | 0.0 | 14.9 | 15.3 |
| 100 | 17.0 | 12.9 | 6.8 | 10.6 | 15.3 |
| 150 | 15.6 | 29.5 | 9.0 | 6.8 | 15.3 |
| 200 | 16.1 | 46.2 | 11.7 | 4.6 | 15.3 |
| 250 | 16.0 | 53.2 | 12.2 | 4.0 | 16.2 |
| 300 | 15.8 | 51.6 | 12.1 | 4.0 | 17.7 |
| 375 | 16.0 | 53.1 | 12.5 | 3.5 | 19.7 |

Retention kept up from the start. The store drained nothing for about 150 s, and from then on about a tenth of what it was given. That fits its rule of leaving a segment alone until a sixteenth is live, while the quiet files' chunks keep some of every segment live.
But the disk was also about three quarters full by then, and the run doesn't show whether the rule for a filling disk played a part. Only 12.5 GB of the logs' 53 were live.

## Why lone small records are slower

`scripts/bench small --warmup 2 --seconds 3` ran three times for each pair, in turn. New servers were kept at level 0 by starting them in a cluster that 0.1.0 had made.

| Client | Servers | Thousands of records a second | Servers' CPU, s/GB | Client's CPU, s/GB |
|---|---|---|---|---|
| 0.1.0 | 0.1.0 | 259, 252, 249 | 35, 36, 35 | 19, 19, 18 |
| New | 0.1.0 | 255, 242, 242 | 36, 37, 36 | 21, 21, 20 |
| 0.1.0 | New, level 0 | 213, 216, 201 | 40, 39, 39 | 20, 19, 19 |
| New | New, level 0 | 210, 207, 206 | 40, 40, 38 | 21, 21, 20 |
| New | New, level 1 | 212, 203, 217 | 41, 41, 39 | 28, 27, 27 |

So in this sitting the loss was 16%, and it is in the servers. It is all there at level 0, which clears packs, compression, numbers, the sectors' checksums and writing once. Level 1 does cost the client 30% more CPU, but that didn't limit the rate.

Our guess was the drain from memory, so its commit ran against its parent on another such VM:

| | `4041af5`, before it | `af1cee9` |
|---|---|---|
| Thousands a second, after 2 s | 190, 192, 232 | 210, 193, 225 |
| The same after 9 s | 213, 228, 207 | 185, 180, 209 |
| Bytes written for each byte, after 2 s | 3.8, 3.8, 3.7 | 6.0, 5.2, 5.6 |
| The same after 9 s | 3.7, 3.7, 3.7 | 4.4, 4.4, 4.5 |

It clearly writes more, but the rates overlap, so the guess is neither confirmed nor refuted. The chunkservers' profiles were alike: about 16% in switching and waking threads, 4.5% in `memmove`, 4% in the allocator, and no function of ours above 1.5%.
[A later experiment](wake-ups.md#why-small-records-were-slower) switched that drain off, and confirmed the guess.
