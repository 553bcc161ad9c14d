# Lone records again

## The problem

Lone records of 1 KiB should go at twice 0.3.0's rate, and a lone append should be no slower than in 0.3.0. **The first is missed, with no gain at all.** The second is met.

## Where a record's time goes

We profiled `small` on four cores of a busy Xeon. The load had 30% of the samples, the servers' network threads half, and their disk threads 17%.

| Share of the network threads' time | % |
|---|---|
| The kernel | 29 |
| `replication`, `chunkserver`, `store` and `protocol` | 19 |
| `rpc` | 10 |
| Copies | 8 |
| The allocator | 7 |
| tokio | 6 |
| Reading the clock | 3 |

All of `rpc` is thus about 5% of the whole, for replication as well as appends. So **one message for many writers' appends wasn't built**, and nor was a path around the routes: either could save only part of that, and the first would do nothing for separate clients.
The functions that had samples mostly do little, so we infer that they wait for memory. With 3,000 writers, nearly every structure that a record touches has left the cache since it was last used.

## What was changed

None of these was timed alone.

- A connection that has nothing to read leaves its buffer to the next one on its thread. An idle connection used to keep 16 KiB, and the rest of its last long message's buffer.
- A commit's tag is hashed once, and not for each append that it answers.
- A timeout reads the clock only if its work has to wait.
- An appender counts its completed frames in an atomic, where it had a `watch` channel.
- The load's writers no longer share one lock for being stopped, or look up their appender for each record. That is the generator's gain, if any, and not the product's.

Huge pages for every process's heap (`MIMALLOC_ALLOW_THP=1`) took those four cores from 55,100 and 55,100 records a second to 72,700 and 71,500, for a third more memory.

## On a quiet machine

These are alternating runs of 2 or 3 s on an idle EPYC VM, on tmpfs, with the cluster on twelve cores and the load on twenty. The later build is the commit "Shorten the trials", whose busy servers had huge pages and a second event loop.

| | 0.3.0 | Now |
|---|---|---|
| `small`, thousands a second | 259, 263, 275 | 264, 262, 294 |
| The servers' CPU, s/GB | 37.6, 37.3, 35.3 | 35.2, 35.6, 31.6 |
| The load's | 19.6, 19.0, 17.8 | 18.9, 19.1, 18.1 |
| `lone`, p50 in ms | 0.43, 0.47, 0.43 | 0.43, 0.43, 0.42 |
| The same, with the shortcuts below | | 0.48, 0.46, 0.41 |

**A profile on four saturated cores misled us.** There no thread sleeps, and an append waits 45 ms, so batches are long and memory is the cost. With cores to spare an append takes 11 ms, and the same CPU probably goes on shorter batches and on waking threads.
The next try should profile on as many cores as it is judged on. The busy Xeon also showed a lone append as 15 to 30% slower than 0.3.0's, which the quiet machine didn't bear out.

## What wasn't kept

The commit "Answer a lone batch on the disk thread that synced it" took one of the five wake-ups out of a lone append, and had the primary send a lone batch before it started its own write. We had expected 15%, and saw nothing.
