# H316: An overloaded leader made more work for itself

**Found by** a reading of the journal. In [a run with 50,000 writers](../fifty-thousand-clients.md), appends took 45 s with no fault.

| Cause | Fix | Test, which fails without the fix |
|---|---|---|
| The wait for a lease to run out began again at each election, so with short terms a file took no appends | At level 2, the first epoch to find a lease ending records its uptime. Every renewal was asked for before that, and uptime never runs ahead, so later leaders count from there | `a_lease_with_no_live_replica_runs_out_however_often_the_leader_changes` |
| Each stalled file asked the leader five times a second whether it still led | One of a client's polls asks for all. Fifty files had asked 200 times where one asked 5 | `a_client_asks_a_slow_leader_whether_it_leads_no_more_often…` |
| The balancer went on evening out load, and each move sends the lease's writers to the leader | A leader that is 250 ms behind moves leases only off sick disks and slow links | `a_leader_that_is_behind_moves_leases_only_off_sick_disks` |
| A lease went back and forth between disks whose syncs took seconds, since a disk's slowness is capped | For a minute, no move is planned onto a disk that was left with a delay of a second. One file had moved five times in a minute, and now moves at most twice | `a_lease_is_not_moved_back_and_forth_between_two_slow_disks` |

Dating a lease by the entry that ends it was dropped by reasoning: that entry is stamped before it is applied, and a renewal can come in between.

## Cost

Load stays uneven while the leader is behind. A client can take 200 ms longer to look for a new leader, if the poll that was asking has just ended.

## The last cause

Each writer asked the leader for each new lease, so the leader's work grew with writers and not with files. In the simulator, 4,000 writers that needed 40 leases waited up to 20 s under a leader with an eighth of a core, and 46 s with a sixteenth.
That is in proportion to the work, with no failover. With a thirty-second, 2,789 of them timed out. `a_slow_leader_keeps_a_crowd_waiting…` has the second case. It passes now that [a lease's servers guide its writers](../guides.md).

[The failovers after a large restart](../restarting-a-large-coordinator.md) didn't show in the simulator, with 300 unused leases on 60 or 300 servers, and leaders with 4% to 32% of a core.

The large run hasn't been repeated. With few moves its appends still took 35 to 60 s, which wasn't traced, and nor was [the stall after a restart with 47 million chunks](../runs-at-scale.md). [H44](H44-failovers-in-a-cold-start.md) is unchanged.
