# Windows for resends

**Chosen:** a lease stores a resend only in a *window*, which it gets if it follows a failure. No trim passes the window's floor until its marked frames have verdicts. Any later writer asks the leader where its records are, and stores none twice. The rules are S9 and S23.

## The problem

[Judging each duplicate once](judging-duplicates-once.md) needs the first copy to be there when the search runs. Up to 0.3.0 a primary stored any resend at any time. A writer that had been paused for an hour could store a second copy after retention had taken the first, and then nobody could say whether followers had had it. Every reader had to stop, or guess. Any writer could also make up a bound, and stop a file's readers with it.

## The options

| Option | Outcome |
|---|---|
| Every writer waits for the final seal and then asks, as Kafka's producers do (K2) | It lost. A final seal takes 140 to 450 ms after a kill, and beside a skipped lease writers would wait until they failed. Thousands would ask the leader at once |
| Always store, and judge later | It lost. When the evidence is gone it is too late to refuse the frame |
| A window that closes as soon as the earlier leases are final | It lost on paper. That can be 140 ms after the kill, when most writers of a loaded file are still reconnecting |
| A window that closes ten seconds later | Chosen |

A model of these rules held in all 11 million states of two small configurations, and in 400,000 random walks. It leaves out elections, restores and old data, which the simulator covers.

## What the code changed in the design

- **The primary times the closing, and not the leader.** The catalog sets a flag in the lease when its predecessors are final, which reaches the primary in its next heartbeat reply. So no timer has to survive an election, and closing takes no log entry of its own. The primary's next report says that it has closed.
- **A closed lease's successors are handed over when it is fenced, and not only when it is skipped.** A disk that turns slow gets a hand-over first and a fence soon after, so this isn't rare. Its writers would otherwise all ask the leader, and wait for a seal that may be stuck.
  We didn't open a window in the running successor. A lease would then have no fixed answer to "can it have marked frames?", and a restored catalog could be wrong about that.
- **A floor's ten seconds end at the last chunk that was recorded before the seal.** Counting back from the seal or the grant was our first thought. A skipped lease's successor is granted ten seconds after the failure, so its floor would have been above the bounds of the very writers that it is for.
- **One absent record settles all the later ones,** since primaries take a writer's records in order. If the present lease can't have them either, they go as first sends, so a second hand-over causes no second search.
- **A caller with no token has the whole window,** and not one token's quarter of it.

## Numbered batches

A numbered batch is marked as resent from its first send, with the bound of its claim. So every batch that is between its claim and its append at a hand-over is late, and would cost a scan of a chunk.
Its sender instead asks `IsSoleSender`, which the leader answers from memory. The answer is yes only if nobody else has claimed the batch, and every earlier lease is closed or sealed, since a later sender could otherwise still reach a deposed primary.
Giving the claim back and taking another would have needed no new message, but two log entries, and a new epoch could have fenced the batch in between.

A retry across a give-up searches for each frame, and sends the missing ones as a new part with its own claim. Two retries must agree on which those are, so the new part's first sequence number is a hash of them, and a retry that finds others gone gets 409.
The search can't tell a void from a trim, so the sender checks afterwards that the file's start hasn't moved.

After a restore the catalog can't tell a retry from a new batch. An epoch from before the loss gets 409 for good, and a batch with no epoch gets it for ten minutes.

Substitute writers remain only for level 2, which still reopens seals.

## What it costs

A failover gains no sync or round trip. With 20 writers on one file and syncs of 8 ms, we killed the primary in simulated time, and took the longest wait for any record. Over seven seeds that was 86 to 95 ms with windows off (level 2), with a median of 88, and 86 to 92 ms with them on, with a median of 91.
No writer asks the leader at such a kill, at a reconnection or at a hand-over. Of the first 30 random seeds, 14 had a closed window judged, 4 had a late writer's record found, and 5 had one absent.

- **A writer's acknowledged offsets may go down.** If a window closes or fills between two of its resends, the first is acknowledged at its second copy and the next at its first. Readers get both from the first lease, in order.
- **A trim can make an outcome unknown though the record never arrived.** A bound is the last commit mark that the writer heard, up to 2 s old. If a trim to an offset passes it, and the writer then loses its primary, nothing can show that the record is absent. A trim to a cursor keeps its resend window, which makes that rare.
- **A retry after a loss and a trim gets 409,** if the trim has passed the batch's bound. At first a batch that was known to be cut had every missing frame appended again, so a follower got its trimmed records twice.
  Remembering where the cut was wouldn't do, since the lost frames may have been second copies whose first were trimmed. So even a batch that was wholly lost isn't appended again once it is trimmed.

## Wrong guesses

We took the gateway's table of statuses for the whole of the 409. Its numbered path turns every other error into 503 first, which only a test over HTTP showed.

The leader first had a task that woke every second to look for closed windows. Five stories with no window in them then failed, because one more task changes the order of everything in a seed, and those stories race the first entry that names the witnesses. The task now runs only while there are windows.

## Replaced tests

| Test | Change | Why |
|---|---|---|
| `a_batch_that_survives_a_restore_is_not_sent_again` | Its mark is gone. It accepts the loss, and expects the unknown outcome for ten minutes and no longer | A restored catalog applies no claim before that |
| Four tests of lost batches in `catalog/batches.rs` | Each runs at level 2 as before, and at level 3, where it expects an order to search | A lost batch is no longer sent again whole |
| `an_equal_batch_is_new_after_the_window_after_a_loss_and_under_another_token` | Its case of a loss moved to `a_batch_that_a_loss_may_have_touched_is_looked_for_and_after_a_trim_is_untraceable` | The same |
| `a_replica_that_is_given_up_on_is_kept_whole_and_its_readable_frames_still_count` | A second batch shows that a refused give-up counts no loss | The first keeps its claim after the loss |
| `a_closed_leases_successor_is_announced_at_once_and_a_drain_that_is_overdue_is_fenced_by_any_leader` | It also expects the successor's hand-over | That is the new rule |
| `a_trim_of_an_open_lease_does_not_stop_a_consumer_at_a_later_resend` (W960) | Its mark is gone. The writer is told that its outcome is unknown, and the consumer gets the next record with no stop | The trim passed the writer's bound, so the resend is no longer stored |
| `test_a_batch_that_a_restore_dropped_is_stored_when_it_is_sent_again` | It is renamed, and expects 409 and an unchanged file. It used to allow any failure | The outcome is unknown |
| Three tests named `a_consumer_that_trims_outlasts_*` | They expect the late writer's record to be found and stored once, where they expected a second copy. The consumer must still get each record once | A late writer stores no duplicate |
| `test_a_tail_holds_about_as_much_of_a_gateway_as_its_guide_says` | It has two cases, with the same million writers and the same limit. Today's primary must refuse the resend that claims the file's start, and take the same record as a first send. In the other, 0.3.0 stores that resend, and today's gateway follows it | A lease with no window refuses the resend, so the test asked for new leases for ever |
| The simulator's `never_false` | It also takes an acknowledgement from the leader, if that very frame is at the offset and is durable on three servers. The record is then owed like any other | Only primaries used to acknowledge |
| The simulator's count of numbers from a base, in `one_number` | The same rule. When the leader finds a frame that no secondary answered, `never_false` now reads the lease's earlier chunks from the disks too | The checker was wrong. In seed 3000000061 a seal kept five unanswered records at the end of one chunk, and the leader found a record in the next. The count missed the five, and gave that record number 795. The catalog, a reader and the disks all gave it 800 |
| `an_acknowledgement_that_its_primary_exits_before_delivering_costs_only_a_marked_duplicate` | It is renamed to `…costs_at_most_a_marked_duplicate`. It runs at level 2 as before, and at level 3, where it expects no second copy | A lease that follows a hand-over has no window, so the writer is late |
| `a_writer_waits_for_a_closed_lease_to_drain_and_resends_nothing` | It also demands that the leader finds no record for a late writer | With `resend-while-the-lease-drains`, the writer left early and got the same offsets from the leader, so the test passed |
| The story of the mutant `look-back-through-every-lease` | It is now `a_resend_after_a_failure_is_judged_without_the_lease_that_overlaps_its_own`, in which the primary freezes before the split. The old story stays, with the same steps and checks | The old story's hand-over opens no window. With the mutant it failed in its preparation, before any checker |
