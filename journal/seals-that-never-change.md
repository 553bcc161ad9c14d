# Seals that never change

From level 3 no seal is lengthened, a small cluster brings a provisional seal's end and mark together where that is safe, and a loss is one range (S11, S13, S16, T5).

## The problem

[Reopening a seal](reopening-a-seal.md) put a late disk's frames back behind readers. Every reader then had to catch up, and no verdict on a duplicate could be final.
A snapshot lacked those records, and a reader from a bare offset missed them in silence. Frames that came too late to go back were only a notice unless a tag proved their commit (L29).

Two more bugs came from knowing only where a loss starts. `Lost` gave the end of the chunk as its end, so a reader there couldn't be told from one within the loss (W722).
And a loss's leap was made wherever numbering had got to, so numbers lay between the leap and the loss (W440).

## Late records

| Option | Outcome |
|---|---|
| Reopen only a provisional seal | Rejected. Readers may have passed one that ends at its mark |
| Append the late records to their file again | Rejected. They would be out of their writers' order, and most have been resent |
| A command `repair salvage` | Not needed. `inspect --records-from` prints what `append --format json` takes, so the alarm prints a pipe |
| Keep them in quarantine, with an alarm | Chosen. The chunkserver already copied a longer replica there before any cut |

A tag's proof is recorded with the entry that a writer's mark already used, with a mark one byte beyond the seal. That entry's alarm lasted until a trim, which would have outlived the operator's work.
So the leader also records how far late frames go, and a short seal whose records have been found has only the alarm of their file.

The first `inspect --records-from` walked the replica from its start. A story with rot *below* the seal showed that it would then copy nothing, so it starts at the given position.

**A leader at level 2 still reopens.** We first meant to stop there too. But an upgrade can be rolled back until it is finalized, and cutting a late replica can't be undone, so a new leader would lose the old release a promise.
Level 2 also has no entry by which the alarm of a writer's mark could end before a trim. The cost is six lines, and that the old wrong answers last until finalizing. It also lets the stories make real reopened seals.

## Raised marks

Readers stop at a provisional seal's commit mark. With one of three servers dead, no seal becomes final, and its last acknowledged records would be unreadable.

The design raised the commit mark itself. No second seal may end below that mark, and no command overrides it. So if the holders were then lost, the stale replica's acknowledged records could never be read again, after only two losses.
The raised mark is therefore a second field. A second seal may end below it, and then records a loss, since readers may have had the frames, and their resends would be repeats. The second seals that do without a silent disk are off while a mark is raised.

Such a loss stops every later reader, though no acknowledged record is gone. So the mark is raised only once somebody has asked for the seal's chunks or numbers. A first read in such a cluster waits for the next attempt to finalize, which is up to a second.

At first one copy sufficed. `readers_that_wait_through_a_second_seal…` showed that a single wiped disk then stopped every later reader, for frames that its primary knew to be unacknowledged.
So one copy now suffices only if the primary gave no last mark. Otherwise a reader gets every acknowledged record, and then waits for a second server.

**That was still wrong.** The black box failed in CI on seed 1, whose faults are a short pause, a cascade, a kill, `lose_witness` and damage to two coordinators.
`lose_witness` pauses every server but one, and then wipes that one. With all the others silent, no disk could take a copy, even in a large cluster. A tail was waiting, so the mark was raised over what one secondary had.
The wipe cut those frames, and one harmed disk had stopped every reader for good. The simulator had found the same thing earlier, and we had taught its checker to excuse it. That excuse is gone.

The rule is now that with at most two disks harmed, no loss is recorded and no delivered record is withdrawn.

| Option | Outcome |
|---|---|
| Raise only over two copies | Rejected. Both may be wiped, and a primary sends a batch before its own write, so its disk may lack what both secondaries have |
| Raise, but record no loss at a cut | Rejected. A reader would have had a record that the file lacks, and then its resend. 0.3.0 hid that with a table of writers in each cursor |
| Raise only once the silent servers have been down for long | Rejected. That makes the loss rarer, and no less false |
| If the commit mark is final, cut the seal down to it | Chosen. Nothing beyond it was acknowledged or delivered. It is the second seal that a lost end already had, so it needs no new entry |
| Raise if each of the lease's disks holds the frames or is destroyed | Chosen. A cut then takes three losses, and may really have taken acknowledged records. It makes `server forget` the way out |
| Otherwise wait | Chosen. Take a dead primary and two secondaries with frames beyond any mark that they know. If the primary has those frames, they may be acknowledged and can't be cut. If it lacks them, they can't be delivered. Nothing that is up tells the two apart |
| Have an idle primary tell its secondaries the last mark | Not built. It would shorten the wait's reach from a heartbeat's worth of an idle file to a batch in flight, at two more messages for each lone append |

The price is in a cluster of three whose primary dies. Its last unreported batch needs `--allow-repeats` until a server returns, is added or is forgotten. Such a cluster takes no appends either.
A seal with a final mark isn't cut if a holder is silent or is a copy on another disk, since the cut would leave the chunk fewer holders. Its readers get every acknowledged record, and then wait.

**Numbers don't go up to the raised mark.** Numbering the chunks would be easy, but a bounded read and a snapshot wait for the lease to *settle*, and a settled lease can't have its numbers withdrawn.

### More of a seal with no third copy

Two later changes cut BH9 down to the frames that really are in doubt.

- **A seal that ends at its commit mark is numbered.** That is every seal whose primary survived, and every idle one. Its records are as certain as those that an open lease has reported, and the tally treats them so: the lease stays unsettled, and a give-up can still withdraw them.
  A bounded read and a snapshot now take such a lease as numbered to its end. It is one log entry, and not a standing, because a row's count is stale between a give-up and the second seal. The model of numbers has the step.
- **A writer's mark counts after the seal.** A stalled writer already reported its tagged mark, but the seal is made within milliseconds and had forgotten the primary whose tag it is. The seal now keeps that.
  The mark is logged only while fewer than three servers are in service. Elsewhere the seal is soon final, and a crowd's entries would only delay it.

| In a cluster of three | Before | Now |
|---|---|---|
| A secondary dies, or the primary of a file that has been quiet for a second | Consumers, snapshots and readers by number wait | None waits |
| The primary dies, and a writer of its last batch tries to go on | Readers stop before that batch | They get it. If nothing was in flight, they reach the end |
| The primary dies with a batch in flight, or that batch's writers have gone | Readers wait there | The same |

The last row can't be closed. The secondaries hold the same bytes whether or not the primary synced and acknowledged that batch, and a cut is wrong in the one case, as a delivery is in the other.
Having the primary sync before it sends would close it, at a second sync's wait for every append. A wide file's later leases also still wait for the first to settle.

Settling the lease would have covered wide files too. We didn't, since a void could then change counts that can no longer be withdrawn.

## Awaited seals

A `Locate` that shows a provisional chunk, or a wait for numbers, marks the file's seals as awaited. They skip the delay of 100 ms and the pause for failovers, have their own 64 places to start, and pass the other seals' copies at each disk.
[Measurements at a kill and at a rack's death](the-main-job-under-faults.md) showed that this cost writers time, so one that ends at its mark keeps the pause for failovers.

## Losses as ranges

The end of a loss isn't stored. A reader works it out: the first record after the loss in its chunk, or else the start of the next chunk or lease. That also covers the losses that earlier releases recorded, at any level.
Storing the end was rejected, since only a disk knows where a void ends, and old losses would have needed this code anyway.
One case is left in which a reader stops twice: if the next lease stays empty and leaves no trace, the range grows over it.

The tally keeps each loss that it has yet to reach, and leaps when it gets there. A lease's base now holds up to the loss, so the records before it no longer get second numbers.

A leap that an earlier level made stays where it is, and a seal that proves short after it was numbered leaps at the file's end. [A check when the reader opens](bugs/W440-readers-by-number-passed-a-loss.md#outcome) covers both.

## `--allow-gaps`

`--allow-repeats` had come to pass losses and trimmed windows as well. Now every place that goes on without a record calls one function, which gives the error or names the range. So a reader that allows gaps meets exactly the stops of one that doesn't.

## Replaced tests

| Test | Replaced by | Why |
|---|---|---|
| Seven stories in `late_disks.rs`, one in `orphaned_logs.rs`, two in `unsteady_servers.rs`, and the late branch of `a_commit_mark_that_races_the_seal…`, which expected records to be put back | The same faults, ending in `expect_late_records` | It requires the alarm, exactly the late records from its command, a healthy cluster afterwards, an unchanged file, and a stop by offset and by number just when a loss is proved |
| `two_images_from_the_last_moment_lack_the_last_records…` | Unchanged, at level 2. `the_records_that_two_images_lack…` has the same faults at level 3, and ends in `expect_late_records` | Only level 2 reopens |
| `a_disk_that_returns_after_its_seal_was_trimmed…`, and L29's marked story | That story with an alarm in both cases, and `late_records_raise_the_alarm_even_if…` | A notice became an alarm |
| `reopened_seals/`, `a_late_disk_that_dies_as_it_reopens…`, `the_numbers_of_an_absent_disks_records…`, and the catalog's tests of `Reopen` | They run at level 2, where [readers are now told `Missed`](readers-keep-only-a-position.md#replaced-tests). The snapshots' random test runs at both levels, and the story of the absent disk has a twin at level 3 | Only level 2 reopens |
| The four stories in `windows.rs` of a leap far before its loss | Unchanged, at level 2. `kafka_and_new_readers_get_what_precedes_a_loss…` is their twin at level 3 | Only level 2 makes such a leap |
| W440's marked story | `a_read_from_any_number_before_a_loss_stops_just_there` | It tries every number, at level 3 |
| `every_reader_is_told_of_what_was_given_up_on_after_an_old_image` | The same, with the lease's limit as the end of the loss | `Lost` gives the true end |
| The simulator's liveness phase, and the black box's recovery | An operator now takes late replicas away, but only if a disk was harmed or changed, or under `--third-disk-timeout` | The alarm needs an operator. The checkers still require every acknowledged record |
| `a_seal_that_can_get_no_third_copy_is_read_to_its_end…` | `…ends_at_its_primarys_last_mark…`, with one holder or two. The read succeeds without the unacknowledged record | Two wipes could withdraw that record |
| `one_secondary_of_three_servers_gives_the_records_that_no_heartbeat_reported` | `records_that_no_heartbeat_reported_are_read_once…`. The last record needs repeats allowed, or the dead servers back or forgotten | One wipe could withdraw it. This asks for less, since no reader can have both |
| BH9's marked story, whose control was a plain read | The control allows repeats | The same |
| `a_second_seal_that_cuts_what_a_raised_mark…`, which demanded a loss after two wipes | Two stories that demand no loss after one wipe or two. It keeps its name for three losses | It demanded the bug |
| The simulator's check of the end of `Lost` | The end may lie beyond the void's chunk, if no record is in the range | The same |
| `test_consumers_are_told_of_records_that_were_put_back…`, and the probe `expect_late_records` | Tests that run the alarm's command on real processes | Promise 137 changed |
| Each test that passed a loss or a trim with `allow_repeats` | The same with `allow_gaps` | The option was split |
| `test_a_tail_that_resumes_from_an_offset_repeats_nothing_from_a_chunk_that_shrank`, which for a while expected a loss | Its first form again. Its fixture now restarts the primary before the seal | A record beyond a final mark is cut as soon as a reader waits, and so is no longer in doubt |

`copies_of_all_three_seal_a_running_lease_whose_later_records_return_with_the_originals` runs unchanged at level 2. Its twin at level 3 demands the alarm, and that the late record can be copied out.
