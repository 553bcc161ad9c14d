# A failover on a busy disk

## The problem

At 50 MB/s, or on tmpfs, a killed primary stalled its writers for 23 to 121 ms. But `testing/lab/scenarios/speed/kill.toml` and `pause.toml` offer a real disk
250 MB/s over 300 files, and there a kill cost 409 ms and a pause 792. The aims are 200 and 600, with the p99 back under 50 ms in two seconds.

We had guessed that the coordinators were slow, since their log shares that disk. Timestamps at each step, for the 123 leases that one kill ended, said not:

| Milliseconds after the first suspicion | End committed | Witnesses heard | Next lease granted | Announced | First append | Its acknowledgement |
|---|---|---|---|---|---|---|
| The median lease | 15 | 19 | 31 | 43 | 81 | 160 |

The disks were slow. The new leases' backlog met all the tidying-up of the old ones: each sealed chunk is synced, verified and renamed on two disks, and copied to
a third, and that was exempt from repair's budgets.

## What was tried

Each row adds to the one above. The longest append, in single runs on a busy 32-core Xeon VM; [performance.md](performance-until-0.1.0.md) has a quiet one's.

| | Kill | Pause |
|---|---|---|
| At first | 301, 409, 727 ms | 792 ms |
| Copies give way to appends | 140 to 291 ms in nine runs | 601 to 712 ms in six |
| Mending starts 500 ms late | 125 ms | 599 ms |
| **It starts 100 ms late, and a busy lease's keepalives go every 25 ms** | 67 ms | 517 ms |
| And a disk adopts four chunks at a time, or two | 115, 127, 121 ms | 510, 446, 410 ms |

- **Copies give way at the target's disk, not by a budget.** The coordinator hears of latency once a second, and this is over in less. One piece of one copy is written at a
  time, and it waits up to 100 ms while appends are taking over 25. After 20 s it goes flat out, as it does at once for a chunk with one holder left. So on a strained disk
  a sealed chunk has two holders for longer, and a reader that starts among resent records waits longer for it.
- **A head start of 100 ms** costs tails little, since the new lease has nothing for them before then either.
- **Limiting adoptions** gained nothing beyond the spread of these runs, and a slow adoption gets a chunk copied needlessly. It was dropped.
- **Keepalives.** Silence counts from a keepalive's sending, so the interval adds to the 250 ms. Shortening it everywhere would cost an idle cluster four times as much. Only a lease with
  40 records a second asks for it.

That left 275 ms to notice a pause, and as long again for a disk at 70% to clear the backlog, so `pause.toml` still missed its 600 ms in two runs of three on the quiet VM.

## Noticing sooner

A trace of every step, beside the disk's counters, showed the next leases announced 40 ms after the suspicion, and then the disk flat out for 280 ms. We had meant to send
the oldest records first. On that trace a perfect order would have saved 60 to 80 ms, for an age in every batch. But the backlog is as large as the silence was long, so each
millisecond of silence counts twice. A busy peer now gets [half the silence](suspicion-time.md#half-as-long-for-a-busy-peer).

| `pause.toml`, on the Xeon | Longest append |
|---|---|
| 250 ms of silence | 519, 556 and 568 ms |
| **125 ms** | 241, 258 and 271 ms |

## The server's return

Three seconds after a kill the p99 rose again, to 80 or 100 ms for most of a second. That was the restarted server replaying its journal, an entry at a time into 64 files at once, on the
disk that all six share. It now joins entries into runs, and takes eight files at a time. The p99 over that and the following seconds went from 68 to 83 ms to 25 to 75.

It came back when appends began to give the disk [fewer syncs](syncs-at-once.md), and so got a smaller share of it beside a replay. Most of that replay was needless. A gap between two
of a replica's entries is a group that synced the replica's own file, which made everything before it durable too.

| The p99 from 2 s after a kill, two runs each | |
|---|---|
| Every entry, eight files at a time | 209 and 110 ms |
| Two files at a time | 82 and 108 ms |
| One at a time, which also starts slowest | 17 and 34 ms |
| **Only the entries after a replica's last gap, eight at a time** | 30 and 17 ms |

Only a gap within one segment counts. Our first idea was to look across all of them, which would have lost data: a crash in the middle of a replay can leave the
middle segment removed, and that looks like a gap.

## A stall for the whole pause

At 417e2a8, `pause.toml` once stalled an append for 1,813 ms, with two other scenarios running beside it. The p99 was 4.7 ms before and 21 ms after, and no logs were kept. Run alone at
13ae65b and 15503e8, it had given 180 to 198 ms six times. We found and fixed a fault that gives such a stall. **Nothing proves that it caused that run's.**

The lab didn't repeat it. These runs were on tmpfs, before the fix, on a 32-core VM with a load average of 35 to 107 from other work:

| | Longest append | |
|---|---|---|
| Seven runs | 171 to 258 ms | Two missed the limit on the later p99, with 69 and 83 ms |
| Four runs | 650, 2,278, 2,990 and 9,782 ms | The load generator itself was starved, and the later p99 was 465 ms or more, unlike in the run that we were after |
| Sixteen shorter runs, with smaller records | 177 to 1,015 ms | The three over 600 ms already had a p99 of 66 ms or more before the pause |

In the simulator, with six servers, a pause by itself never stalled an append for more than 356 ms, in 459 seeds. So we added what a busy machine does: two to six pauses of 130 to 330 ms,
at random nodes, before or during the long one. One seed then stalled for 1,809 ms. Its log shows how:

1. The short pauses end leases. The servers that were in them are excluded, until fewer than three are eligible.
2. That set off the rule for [a cluster with no server to spare](failure-reports.md#with-no-server-to-spare-the-reporter-was-in-every-lease), which leaves out the server with the most failed
   leases *in place of the suspect*. So the paused server was no longer suspected, and got new leases.
3. A file on its third timeout in a row waits 1.2 s for a server to acknowledge a lease, and a second before a report of silence counts. That is most of the pause.

The rule is newer than 15503e8, so this was a regression. It was meant for four servers, but it didn't count excluded servers as spares. Now it does, which
`a_silent_suspect_gets_no_lease_while_excluded_servers_can_take_it` checks.

| The same 176 seeds, with short pauses | Stalls over 1 s | Longest append |
|---|---|---|
| Before | 6 | 1,949 ms |
| **After** | 0 | 810 ms |

False alarms still lengthen a failover past 600 ms, and with only three servers besides the suspect the rule can still give a silent server a lease. Both are left for the redesign of the
failure detectors. The script for these seeds wasn't kept, and `pause.toml` wasn't run again after the fix.
