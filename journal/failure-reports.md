# Whom to penalize for a failed lease, and when to turn a failure report down

Much of this has since been replaced by [one failure detector](failure-detector.md).

## The problem

Ending a lease is always safe, so the coordinator could believe every failure report. But a server that can't hear its peers
reports them all, and under overload everyone is late, and each seal adds to the load.

## The choice

**A failure counts against all three servers.** The suspect gets no lease until its next heartbeat, and is excluded for 1 s,
doubling to a minute. Any server is excluded from its third failed lease in a row. Leases that fail together count once, or
one crash would exclude every server that shared a lease with it. With fewer than three left, excluded servers are drawn at
random, favouring few failures and other racks, so that any trio that works is found in the end.

**Timeouts back off, and hard failures don't.** A broken connection, a failed disk or a refused batch ends the lease at
once, since it can't go on anyway. For silence and slowness, a file's first three leases end at once, and then it backs
off: to 3 s for silence, and 30 s for slowness. If the slow server can't be spared, the lease must be 30 s old.

## Figures

With four of six simulated disks taking up to 2 s to sync, for five minutes, on eight seeds
(`a_slow_disk_is_left_behind_but_a_slow_cluster_is_left_alone`): 42 to 78 failovers when every failure report is believed,
and 13 to 15 with back-off.

On real processes, with 5 coordinators, 6 servers and the load all pinned to two cores of a busy VM, 3,000 writers with 8
records each in flight on 300 files for 45 s brought one failover, which a client had asked for.

With 500 writers at 50 MB/s on one file, on a VM with a load average of 70 to 100, one run each (`tallyfs bench --fault`):

| Fault | End committed to seal proposed | Longest append |
|---|---|---|
| Primary killed | 3.9 ms | 30 ms |
| Primary paused for 2 s | 4.2 ms | 411 ms |
| Leader paused for 2 s | no failover | 23 ms |
| Primary killed, with 3,000 writers on 300 files: 134 leases at once | about 37 ms | 174 ms |

## A wrong guess

Failures were at first forgotten after 30 s of calm, and by nothing else. A run of 150 seeds showed a hand-over putting the
lease back on a server that had been cut off from its peers all along: the rotation interval is a minute, so each failure looked like
the first. A longer memory alone would exclude all of a small cluster that loses a server now and then. So failures are now
kept for two minutes, count in placement as one more lease each, and are wiped out when a lease of that server commits
appends. A hand-over still tries such a server again if it is alone in its rack, and that costs the file one stall.

## A fixed time for a notification was too short

A server first had a flat 300 ms to acknowledge a new lease. But it does that through up to two heartbeats, and each answer waits
for the leader's quorum, so a slow leader suspected sound servers. A test with no faults found it on two cores: 3,000 writers
opened 300 files at once, servers were excluded, and a chunk ended up in two racks. Now a server is suspected only after 300 ms with
no heartbeat from it, and a quorum round after that; one that keeps beating has up to 3 s. With a debug build on two busy
cores, four alternating runs of that start brought 30, 353, 40 and 172 failovers before, and none after.

## With no server to spare, the reporter was in every lease

Of four servers, one can't hear its peers. Whenever its report arrives first, the suspect is left out, and the only trio that remains has the deaf
server in it again. So the file escaped only by winning that race. An unrelated change moved the random draws of
`a_file_finds_three_servers_without_the_one_that_reports_everyone`, and one seed took 11 failovers, against its limit of under 10. The test stayed as it was.
Now, when fewer than three servers are eligible, [at most three are usable](failover-under-load.md#a-stall-for-the-whole-pause), and one of a failed lease's three has failed more leases in a row than the other two, and at least three, it is left
out in place of the suspect. Over 100 seeds the most failovers went from 11 (twice) to 5. With a spare trio nothing changes.
