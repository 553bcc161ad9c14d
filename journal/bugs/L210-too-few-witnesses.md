# L210: too few witnesses, and an alarm that lapsed

**Found by** the probe `no_witness` and seed 900818, which were then taken for a limit, and by an independent reading of the limits and of the alarm.

## How it showed

Three of six servers saw a file's only lease. The coordinators went back to images from before it, and only the other three servers started. `cat` exited 0 with none of the records, and there was no alarm.
An undone `retention --forever` or revocation would be hidden in the same way. If one witness did start, and then died, its alarm ended a minute later.

## Cause

Timers let both sides settle for less. A change was confirmed by whichever witnesses answered in 300 ms, or by the coordinators alone. A grant waited 20 ms, and after a failover not at all. The check did without any number of missing servers after 3 s.
The old argument that no rule could do better assumed that three servers of six must serve after a restart.

## Fix

- A change or an offered lease needs three servers of a panel, and the check needs all but two of it. A panel of three or four needs two, and all but one. Claims and consumers' commits are no longer an exception.
- The catalog names the panel, which has up to nine servers. The old panel witnesses the entry that names a new one.
- A forgotten member doesn't count as heard. Otherwise forgetting one of three silent witnesses would end the wait for the other two.
- The alarm never lapses, and is committed to the log. A position too far ahead for `accept-loss` isn't committed, since nothing could then end the alarm.

| Option | Outcome |
|---|---|
| Any three servers witness, and the check needs all but two of the cluster | Used below level 2, since it needs no format. A large site would need an operator after every power cut |
| Three witnesses in a cluster of four | Dropped by reasoning: no change could be confirmed with two servers down |
| Drop missing members from a small cluster's panel | Dropped by reasoning: three running servers could then be too few for a lease |
| Wait for a grant's witnesses while announcing it, as before | Dropped by reasoning: with no limit on the wait, the announcement's timeout would blame the lease's servers. The offer waits instead |

## Tests

`a_leader_that_can_hear_no_witness_answers_nothing_and_names_the_servers_that_it_needs` and its neighbours in `stories/witnesses.rs`, `the_alarm_of_one_witness_outlasts_it_and_the_leader_until_the_loss_is_accepted`, and the probe `no_witness`.
`every_check_hears_a_witness_of_every_change_that_has_one_left` tries every pair of sets for each size of panel. Changes of the panel have a story, and no model.

## Cost

- After most coordinators restart, nothing is served or repaired while three of the panel are down, or two in a cluster of three or four. In a large site with four racks or fewer, one dead rack can be enough.
- Changes and leases wait while fewer than three of the panel are up. With over nine servers, that takes seven members failing within seconds.
- A failover takes eight syncs in a row, and took six. With simulated syncs of 20 ms, an append across a kill takes 166 ms, and took under 140. Claims and consumers' commits also wait for two more syncs.
- The same nine servers make all these syncs. None of this was measured on real disks.
- One false report of lost history now needs `accept-loss`.

## Members are disks

The first fix took any server at a member's address for that member. An independent reading found three ways in which such a server lacks the evidence, and a story showed each.

| Case | Fix |
|---|---|
| Two machines swap addresses | The panel lists each member's disks. The leader asks whichever server has them, and only those disks' syncs count |
| A witness starts without the only disk that saved the change | A member is heard once all its disks are. The panel lists only working disks, so one that failed earlier costs nothing. One that is forgotten ends the wait, and its member still doesn't count |
| A witness is on an image that its stamp betrays | It doesn't count, and can't register until the check is over, since registering would erase the evidence |
| A witness goes back together with the coordinators, so that no stamp betrays it | A cluster of over nine servers in four racks has a fourth witness. A miss there takes old images of a coordinator and of two witnesses, which is three losses |

The stories are in `stories/witness_panel.rs`, and all five failed before this. The cost is that a member with a disk that doesn't open at the boot counts as down, and that six sudden failures in a large cluster's panel stop changes, where it took seven.
Having a majority of each witness's disks save the position was dropped by reasoning, since a server with two disks would still need both on one side.

## Outcome in 0.4.0

The first case below is now a loud error. The check must hear two witnesses of every change, so a panel with none to spare needs all but one member, or all of three or four. `--third-disk-timeout` keeps the earlier rule.
[The decision](../one-running-system.md#small-clusters-wait-for-one-more-witness) has its cost. Two witnesses that both go back with the coordinators are still missed, which is three losses.

## What is left

- A smaller cluster has no witness to spare. Of six servers, three confirm a change while the rest are down. The coordinators and one witness go back, the other two stay down, and the rest start.
  Every running node now has the bytes that it would have after a power cut that killed two servers. So a rule must give up one of these: changes with three servers up (promise 12), a restart beside a dead rack (promise 13), or this case.
  We built both alternatives, and each passed this case. A fourth witness on any panel of five or more then failed `a_change_is_confirmed_only_by_three_witnesses_or_by_two_of_four_servers`.
  A check that needs all but one member failed `a_power_cut_that_kills_a_coordinator_and_a_rack_needs_no_operator`. Either would still miss two witnesses that go back.
  We kept the two promises, since their faults are ordinary. `a_small_cluster_has_a_witness_to_spare_for_an_image_that_is_not_known` is marked for it.
- A catalog from before the first panel, as at level 1, knows nothing of servers that joined or were resumed later. Below level 2, a forgotten server or disk also leaves the panel at once.

## Failures seen beside the fix

Each of these failed on one commit, and none was traced to its cause. The stories passed on other commits with this fix, whose random draws differ.

- `a_starved_server_takes_back_replicas_however_few_fit_in_a_log_entry` took 140 s on one seed, and about 73 s on four.
- `repair_neither_swamps_appends_nor_is_starved_by_them` took 2.7 times its minimum on one seed, against a limit of 2.5. Three others took about 2.1.
- `empty_servers_are_filled_from_disks_that_are_full` got no alarm for space, and `a_drain_moves_pieces…` was left with 13 chunks to code.
- Seed 67 left a segment in a separate log's directory.
