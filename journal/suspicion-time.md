# How much silence is suspicious

Much of this has since been replaced by [one failure detector](failure-detector.md).

## The problem

A killed server resets its connections, and is suspected at once. A paused one only falls silent, and its files stall until somebody
gives up on it. Giving up too soon ends sound leases just when the cluster is busiest.

## What was measured

`silence_timeout` and `keepalive_interval`, in the chunkserver's `Config`, were varied. Whatever they are, a server adds twice its slowest
recent reply to the silence that it allows.

False alarms are from 12 s of `testing/lab/scenarios/speed/flood-slow-disks.toml`, which has no faults, on a 32-core VM with a load average of about 120
from other work. That is harsh, and meant to be. One run each:

| Silence, and keepalives every | Leases ended | Throughput |
|---|---|---|
| 25 ms, 10 ms | 41 | 157 MB/s |
| 100 ms, 50 ms | 0 | 202 MB/s |
| **250 ms, 100 ms** | 0 | 209 MB/s |

The stall is the longest append when the hottest file's primary is paused, under orchard at 250 MB/s on tmpfs, on a quiet VM:

| Silence, and keepalives every | Longest append |
|---|---|
| 50 ms, 25 ms | 132 ms |
| **250 ms, 100 ms** | 366, 376 and 385 ms |
| 1 s, 100 ms | 1,089 ms |

A kill needs no timer. Under the same load it ends 120 to 150 leases at once, and the longest append took 83, 98 and 121 ms. On the busy VM,
`testing/lab/scenarios/speed/kill.toml` on tmpfs missed its 200 ms in three runs of four (110, 232, 232 and 260 ms), though most successors were announced within 75 ms.
[failover-under-load.md](failover-under-load.md) has both faults on a real disk, and where that time went.

`testing/lab/scenarios/speed/long-overload.toml` offers slow disks twice what they can take for ten minutes. On the same busy VM, with the shipped times,
12 leases were ended, all for a slow replica and none for silence. 0.02% of the bytes were stored twice, and throughput was 90% of the disks'
bandwidth. There was no storm.

## The first choice

250 ms, with keepalives every 100 ms, or 25 for a busy lease. It is about the longest that keeps a pause's stall within 600 ms with room for the failover itself. 100 ms raised no
false alarm either, but it is less than one TCP retransmission timeout, 200 ms, so on a real network a single lost keepalive would end every
lease that two servers share. Loopback loses nothing, and can't show that.

## Half as long for a busy peer

250 ms left [too little room](failover-under-load.md#noticing-sooner) on a busy disk. What stood in the way of less was TCP's timer, and that runs only when nothing follows the lost packet.
So an unanswered keepalive is now repeated five times within the silence, on the same connection, and the first repeat that arrives gets the lost one sent again at once.
Two servers that share 40 records a second allow each other 125 ms. Idle ones keep 250, since they have no backlog to save and few replies to learn from.

Leases ended in 17 s of packet loss between three servers and the rest, under 10 MB/s on 30 files, in three runs each. One false alarm ends several leases.

| | 0.1% lost | 2% lost |
|---|---|---|
| 250 ms | 0, 0, 0 | 0, 0, 8 |
| 125 ms | 41, 58, 74 | 72, 73, 112 |
| **125 ms, with repeats** | 0, 0, 0 | 16, 20, 40 |

So the price is paid on a very bad network, where it stored at most 0.01% twice. With no loss, `flood.toml`, `flood-slow-disks.toml` and `large/ladder.toml` on 16 cores raised
no suspicion in 56,000 keepalives, and the slowest took 63 ms. A busy server that is really stopped for an eighth of a second now loses its leases, where it used to get away with it.

Our first try at this table showed no false alarm in any row. The lab's `lossy` is between its target and the rest, and the target had been all the servers.
