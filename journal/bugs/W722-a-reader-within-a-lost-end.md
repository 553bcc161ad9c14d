# W722: A reader that started just beyond a given-up offset passed the loss

- **Found by** an independent test of the core.
- **How it showed.** A lease's last two records were given up on, and only the first left a void. A cursor or an offset between them skipped the second with no error.
  And `tail` gave too few records with no error if the loss lay before the file's first sound record.
- **Cause.** An amendment has only the first lost offset, and a reader looked only for those from its start on.
- **Fix.** A reader that starts in the middle of a chunk fails with `Lost` if no frame lies between an earlier given-up offset and its start. A void that ends a lease is reported as reaching the end of its chunk.
  A read from a bare offset within a void passed it too, and now fails. `tail` fails for any earlier loss if the file has fewer records than it asked for.
- **Test.** `readers_that_start_within_a_lost_end_or_at_the_last_records_are_told_of_it`.
- **Cost.** In a file that has had a give-up, one more request as a reader starts. It stops even if it had read all that was lost, since nobody knows how much that was.

## What an independent test of the fix found

If only the first of two lost records became a void, a cursor between them still passed the second. When a replica's last header is lost, the give-up writes a void and a pad up to that replica's length, which can be short of the lease's.
The rule took a padded chunk for a full one, and the pad for a later frame.

The fix also stopped readers that began among sound records, in seeds 33, 2735, 2838, 3140, 1000000450 and 1000000507. It asked for two chunks from the loss on, and took an answer with one chunk to mean that no other followed.
In all six, the client's `locate_chunks` had cut the page short, as a coded chunk does too. Two of the six had no wide file.
The rule was first narrowed to the loss's chunk and the next, which left readers further into a lost end untold.

Stories then showed three more cases. A cursor at the start of a chunk within a lost end passed it. So did a bare offset over 256 KiB into a void, since a void that long takes several frames.
And once a void was trimmed, a cursor at the end of the next chunk failed with a false `Trimmed`.

## The rule

A place is within a loss if its chunk's frames end before it, no later chunk or concurrent lease begins between the last loss and it, and no record follows that loss. The search goes back from the place, through as many pages as it takes.
The start of a chunk counts only for a cursor whose version of the file is older than the loss. A place in any void counts if its chunk has an earlier give-up.

The tests are in `testing/sim/tests/stories/hidden_losses/lost_ends.rs`. Four failed before this rule. `readers_in_a_later_lease_go_on_however_little_a_layout_lists` scripts the seeds' case, and passed under the narrowed rule too.

A reader that starts beyond a give-up makes one more request, or a few if it starts in an open lease. One that began before the give-up does so for each concurrent lease that it enters.

## What is left

A bare offset at the very start of a chunk within a lost end isn't told. `Lost` gives just such an offset as the end of the loss, so it can't be told from a reader that goes on from there.
Nor is a cursor there, if it has since entered a newer lease of a wide file, or a reader at the end of a void that has been trimmed.

## Outcome

Since 0.4.0 `Lost` gives the true end of a loss, so the start of a chunk within it counts like any other place. See [seals that never change](../seals-that-never-change.md#losses-as-ranges).
