# The engine benchmark

## The problem

On one shared virtio disk, the sustained rate says more about [the disk's slow spells](what-limits-the-sustained-rate.md) than about the servers. On tmpfs the load took the servers' cores, and steps of 12 s flattered the p99.

**Chosen:** `scripts/bench engine` keeps `sustained`'s writers, followers and retention of 6 s. It puts the data on tmpfs in chunks of 4 MiB, gives the cluster twelve cores and the load the rest, and holds each rate for a minute.
A corrected benchmark isn't a gain, so 0.3.0's servers ran under the same rules, and under today's load generator. They held 700 MB/s here and missed 850. [With 16 shared cores](turns.md#beside-030) they had missed 800, so the new rules changed little for them.

## The runs

These six runs alternated 0.3.0 (`7c8f7889`) with `183f7d2a` on a VM with 32 AMD EPYC cores. [The report of that time](performance-before-0.4.0.md#on-tmpfs) has the command, and the figures of each whole minute.
Every run was verified, and no step was cut short. Each began with 6 s at 400 MB/s, while the log was still growing.

| Run | Servers | Cores' wait for the host, s | At 400 MB/s: p50 and p99 in ms, and CPU s/GB | The log's growth for each byte, in the two minutes |
|---|---|---|---|---|
| 1 | 0.3.0 | 0.7 | 4.6, 10, 17.7 | 0.22, 0.08 |
| 2 | `183f7d2a` | 0.6 | 6.1, 11, 9.6 | 0.78, 0.09 |
| 3 | 0.3.0 | 1.0 | 4.6, 10, 17.8 | 0.25, 0.05 |
| 4 | `183f7d2a` | **189** | 6.8, 12, 11.5 | 0.81, 0.07 |
| 5 | 0.3.0 | **69** | 6.2, 16, 18.4 | 0.39, 0.22 |
| 6 | `183f7d2a` | **160** | 6.8, 12, 11.4 | 0.81, 0.09 |

The host grew busy after the third run. Each later run was worse than its build's earlier ones, and we infer that the host was the cause, but we didn't repeat them. In the fifth, 184,871 records couldn't be sent in time.

Two of our choices were wrong.

- **A warm-up of 8 s is too short for today's log.** It grew during the first minute, so 1,000 MB/s wasn't `steady` in any run. It was level in the next minute, at a higher rate.
- **We chose the rates from [short steps](engine.md), and they don't bracket the limit.** The one undisturbed run had a p99 of 22 ms at 1,150 MB/s, and used under nine of its twelve cores. The next sitting should try 1,150 and 1,300.

## The peers

They ran on the same day and the same kind of machine, in three rounds of 10 s steps, which flatter them. The report has their p99s, and every run was verified.

BookKeeper's harness had given no figures in two of three earlier runs on tmpfs. It now retries a read that times out, where it used to halt, and all three rounds gave figures. We didn't prove that this was the earlier cause.

Kafka with no sync filled its twelve cores at every rate, even 200 MB/s. Its threads and other settings were tuned for 32 cores and for syncing, so **that isn't yet a fair figure**, and we claimed no ratio to it. [It has been tuned since](tuning-the-peers.md).
