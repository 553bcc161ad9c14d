# How much silence is suspicious

## The problem

A killed server resets its connections, and is suspected at once. A paused one only falls silent, and its files stall until somebody
gives up on it. Giving up too soon ends sound leases just when the cluster is busiest.

## What was measured

`silence_time` and `keepalive_interval`, in the chunkserver's `Tuning`, were varied. Whatever they are, a server adds twice its slowest
recent reply to the silence that it allows.

False alarms are from 12 s of `scenarios/speed/flood-slow-disks.toml`, which has no faults, on a 32-core VM with a load average of about 120
from other work. That is harsh, and meant to be. One run each:

| Silence, and keepalives every | Leases ended | Throughput |
|---|---|---|
| 25 ms, 10 ms | 41 | 157 MB/s |
| 100 ms, 50 ms | 0 | 202 MB/s |
| **250 ms, 100 ms** | 0 | 209 MB/s |

The stall is the longest append when the hottest file's primary is paused, under orchard at 100 MB/s on tmpfs, on the same VM. Two runs each:

| Silence, and keepalives every | Longest append |
|---|---|
| 50 ms, 25 ms | 130 and 154 ms |
| 100 ms, 50 ms | 141 and 224 ms |
| **250 ms, 100 ms** | 328 and 427 ms |
| 1 s, 100 ms | 1,108 and 1,127 ms |

A kill needs no timer. In `scenarios/speed/kill.toml`, at 250 MB/s on tmpfs, it ends 120 to 150 leases at once. On the busy VM they were all accused within
25 ms, and most successors were announced within 75 ms. The longest append took 110, 232, 232 and 260 ms in four runs, against an aim of 200. Where
the rest of that time goes wasn't found.

`scenarios/speed/long-overload.toml` offers slow disks twice what they can take for ten minutes. On the same busy VM, with the shipped times,
12 leases were ended, all for a slow replica and none for silence. 0.02% of the bytes were stored twice, and throughput was 90% of the disks'
bandwidth. There was no storm.

## The choice

250 ms, with keepalives every 100 ms. It is about the longest that keeps a pause's stall within 600 ms with room for the failover itself. 100 ms raised no
false alarm either, but it is less than one TCP retransmission timeout, 200 ms, so on a real network a single lost keepalive would end every
lease that two servers share. Loopback loses nothing, and can't show that.
