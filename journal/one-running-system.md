# One running system

**Decision.** Nothing runs below level 2. The first leader of an older cluster finalizes it to level 2 through Raft, before it decides anything. Old rules stay only in `Catalog::apply`, for replay, and in the readers of old disks.

## The problem

One binary behaved as three releases, through 183 gates. `level.rs` changed in 34 commits between 0.2.0 and 0.3.0, more than any other file. Half of the simulator's seeds began at a level that nobody would run, and each fix had to work at all three.

## Options

| Option | Outcome |
|---|---|
| Each member converts its own directory offline | Dropped by reasoning. A restarted member learns only from a leader which entries are committed, so members could diverge |
| Freeze a copy of 0.3.0's catalog for replay | Dropped by counting. It adds 15,636 lines to remove 81 gates |
| Finalize through Raft, after the check of the history | Dropped by reasoning. Registration, heartbeats and the check would all have to go on working at level 0 |
| Finalize through Raft, before anything else | Chosen. It is `migration.rs` |
| Finalize straight to level 3 | Dropped. An operator could then not go back to 0.3.0, and a cluster would be finalized with no look at its clients |

## What finalizing first could break

- **Old images of the coordinators are finalized too.** They still raise the alarm, since a position is judged by its leader epoch.
  But any entry that touches a file numbers it, and the lost history may have given those numbers to other records. A leader that hears from no server ends each open lease, which is such an entry.
  Holding back the backlog's own task, as 0.3.0 did, was therefore not enough. Without the wait, the story's lost history gave the numbers 0 to 11, and the migrated images began at 0 again. Until numbering has begun, only registrations and an operator's `forget` commit before the check is done.
- **A backup of level 0 may lack a skipped lease's commit mark,** and `accept-loss` refused without the operator's word. The plan was to make that a warning of `restore`, since a migrated catalog seemed not to know its origin.
  It does: a grant at level 0 has a position that counts no servers. So the refusal stays.
- **The wording of refusals is replicated state,** since the catalog stores answers and charges by their length. The text of `not_finalized` and of each `Feature` is unchanged.
- **A member believes any coordinator that names a higher level.** An old member beside a new one would use level 2's formats with a catalog that lacks them.
  The plan had the leader check for older members, but by then they have heard from it. So a member with an old or blank directory asks its peers before it opens its port, and every caller hangs up on a coordinator below level 2.
  That missed a member of 0.3.0 that was started *after* a new one. It believed the new one's announcement, or the level of its first request, and could then lead at its catalog's old level while chunkservers raised their formats.
  So a member now only *assumes* level 2 until its directory, its catalog or a member that knows shows it. Meanwhile it announces no level, asks each coordinator's level before it sends a request, and repeats the check every 5 s.
  Waiting for a majority of new members before starting would have left the time of an election open, and waiting for all would have needed every member alive.
- **A chunkserver now begins at level 2, whatever its cluster runs.** So it raises a disk's format only once a leader has registered it.
- **The leader's clock was made before the migration,** and so took no votes until the first heartbeat. It now always does.

## The evidence that was saved first

| What | Made by | Size |
|---|---|---|
| 252 logs with 51,226 entries, and the catalog's hash after each | 0.3.0's code, with a patch that records each entry that any catalog applies | 1.4 MB |
| 18 simulated clusters of levels 0 and 1 | The same build | 150 KB |
| A real cluster with duplicates, a second seal, a reopened seal and a trimmed first copy, and what was read from it | 0.3.0's own binary | `testing/interop/releases/0.3.0.tar.xz` |

The recording came from 84 seeds of all six kinds, the catalog's tests, and the first seconds of about 350 stories. Logs were chosen greedily, until they had every recorded combination of level, variants, changed parts and refusal.
No recorded run reached `ForgetUnknown` or `NoteShortSeal`. The hash is kept up to date from the parts that each entry changed, so the test takes about 20 s of one core, unoptimised.

A stored cluster first came back with "the same process is registered at another address". It had been started on the seed that made it, so new processes drew their predecessors' ids.

## Small clusters wait for one more witness

[L210](bugs/L210-too-few-witnesses.md) left one case: three servers see a change, one goes back with the coordinators, and the other two are down. The running nodes then have just the bytes of an ordinary power cut that killed two servers, so one of the two must give.
0.3.0 kept the restart. A wrong answer is worse than a wait, so the check must now hear two witnesses of every change.

The cost falls on clusters whose panel has no spare witness. After most coordinators restart, they serve nothing while two servers of the panel are down, or one of three or four. The error names them.
A migrated catalog names no panel, so at its first start this applies to a cluster of any size. `--third-disk-timeout` keeps the earlier rule.

## Not done

- Gates remain in files that other work was changing. `git grep Feature::` outside `crates/catalog` finds them. Those on a disk's own level stay, since a disk can fail to raise its format.
- `Since`, `Added` and `Hint` of levels 1 and 2 are still on types that are only sent.
- `--old-images-tolerated` and the demotion of absent voters remain. They matter only until a catalog of level 0 has been migrated, but the consensus crate's tests rest on them.
- The suite still builds 0.2.0, since only its primaries store a pack that can't be decoded. Those tests need an archive.

## Replaced tests

These now start from stored disks, with the same demands unless noted.

| Was | Is |
|---|---|
| `images_from_before_there_were_numbers…`, `images_from_before_level_1_numbered…` | One test in `migration.rs`, which adds servers that stay silent |
| `finalizing_before_a_loss_is_accepted_has…`, `an_operator_who_does_as_level_0_says…` | `a_rule_that_level_0_lifted_and_lost_is_suspended` |
| `a_majority_goes_on_only_once_the_upgrade…` | `a_majority_goes_on_once_the_migration…`. It no longer shows level 0 waiting |
| `old_records_are_numbered_when…`, and four tests in `times.rs` | The same, without the refusals of the old level. `a_trim_of_records_from_before_the_upgrade…` is merged into the test of W920, since every old lease is now sealed after the migration. That test fails at level 2, where it is marked |
| `a_consumer_that_committed_before_the_upgrade…` | `a_consumer_that_committed_at_level_1…` |
| Three tests in `kafka_new_partitions.rs` | The same |
| `disks_that_went_earlier…`, `disks_that_go_with_the_history…`, `a_running_server_that_is_held_back…` | The same, on a migrated catalog with no panel |

These moved from level 0 or 1 to level 2: the rest of `upgrades.rs`, the tests of levels in `rpc` and `consensus`, `drained_servers_leave_the_panel_before…`, each loop over two levels, and the seeds.
`the_alarm_names_a_dead_disk_that_is_the_only_holder…` and `the_alarm_names_an_only_holder_that_had_recorded…` used level 1 to get a seal with no final commit mark. They now have a secondary make the seal, and demand the same.
The rolling upgrade and two interop tests start from 0.3.0. The catalog's tests of old rules are unchanged, but `a_backup_that_lacks_a_commit_mark…` now demands the operator's word after the migration too.

These went, since they showed how a cluster behaves while it runs at level 0 or 1.

| Test | What still covers its subject |
|---|---|
| `level_0_accepts_a_loss_only_with_no_trash_and_no_tokens` | The trash is in the new test of a lifted rule, and tokens are in `test_released_data.py` |
| `a_running_writer_begins_to_pack…`, `a_receipt_has_the_form_that_0_2_0_parses…`, `a_group_that_runs_while_the_upgrade…`, the rolling upgrade from 0.1.0 | No process outlives the migration |
| `a_numbered_batch_keeps_its_frames_and_its_limit…` | `test_released_data.py` retries 0.1.0's batches. None of those has an oversized line |
| The marked tests of W720 and W880 at level 1, `a_resumed_reader_drops_a_batch_that_a_forgotten_producer…` | Their twins at later levels. No test reads the *data* that those runs left |
| `a_cluster_that_is_not_finalized_waits…`, `until_the_upgrade_is_finalized_a_late_disk…`, `a_drain_waits_for_pieces…`, `the_alarm_for_such_a_lease_says…`, `fsck_fails_for_chunks_of_the_trash…` | Their twins at later levels |
| `changes_go_on_with_one_server_down_during_drains…`, `one_of_three_draining_servers…` | A panel is now named within a heartbeat. `a_change_after_drains_is_witnessed_by_every_earlier_panel` keeps the rule |
| The second half of `a_sector_that_stays_bad…` | It used level 1 to get a primary's seal with no final commit mark. Its first half raises the same alarm |

L210 changed these.

| Test | Change |
|---|---|
| `a_small_cluster_has_a_witness_to_spare…` | Its mark is gone |
| Three tests in `dead_servers.rs` | They restart the coordinators with two servers unheard, so they now have twelve servers in four racks. Their faults and demands are the same |
| `a_power_cut_that_kills_a_coordinator_and_a_rack_needs_no_operator` | **Looser, by design.** Its two small clusters now have `--third-disk-timeout`. A new test demands that without it they name the dead servers, and go on once those are forgotten |
| `a_witness_at_a_new_address_is_heard_by_each_leader` | It has five servers and not four, so that the moved one is still needed and one may be down |

Three stories had passed by the luck of their seed's draws, which the redesign moved.

| Test | Change |
|---|---|
| `a_paused_holder_or_a_hung_disk_costs_a_reader_only_a_moment` | The paused holder had become the primary, so the read took a failover and two hedges, 595 ms. Such a holder now first hands its lease over, and the faults and the limit are the same. `a_paused_primary_costs…` has the other case. A reader still asks for the commit mark before it reads recorded chunks, which it needn't |
| `a_catalog_from_before_the_coding_takes_the_pieces_back_though_a_server_has_lost_its_own` | The wiped server had become a replica of the open lease, whose seal then waits for `server forget`, as it did in 0.3.0 (S10). The story now runs as twins, with `--third-disk-timeout` and with an operator. Its faults and demands are the same |
| `the_log_of_a_replaced_disk_is_removed` | The simulator draws `--log-dir` at each start, and the restart now drew another, so the server had no way to find the wiped disk's log. The story keeps one directory, and runs on four seeds. The guide states the limit |
`nothing_is_copied_while_servers_boot_one_after_another_but_last_copies_are_once_no_more_come` now sets `--third-disk-timeout`, so it is looser. On the defaults, nine servers of which two stay away repair nothing until those are forgotten, which the story beside it covers.

Seed 1663 destroyed one of four servers and restarted a coordinator on an old image. The simulator's operator retried a removal for 120 s, and would have forgotten that server only afterwards. It now runs the `server forget` that the error names, for a destroyed server only, within the same limit.
