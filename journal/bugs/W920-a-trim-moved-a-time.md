# W920: A trim of 0.1.0's records moved a time past stored records

- **Found by** the simulator, in seed 644.
- **How it showed.** Two windows met just after an upgrade from 0.1.0 was finalized, and the file was trimmed between the two reads. Some stored records were in neither. In a narrow file there was no error.
- **Cause.** A chunk with no stamps has its row's time, which is up to 3 s late. It holds the stamped records behind it in the later window. Once it was trimmed, those went by their stamps, into the earlier one.
- **Fix.** If a file is older than stamps, and a chunk that was later than such a time has been trimmed, and no earlier row is left, the time lies at the file's start. The leader says so with an empty last range of candidates.
- **Test.** `a_trim_of_records_from_before_the_upgrade_moves_no_record_into_a_window_that_has_been_read`.
- **Cost.** The catalog doesn't know whether the trimmed chunk had stamps. If it had, a time within 4 s of the finalizing moves back. A window from there then fails with `WindowTrimmed`, a read with only `since` gives up to 4 s of earlier records, and one with only `until` lacks them.

## What is left

These were found by reading. A trim can still move a time forward at level 1, or if the unstamped lease was sealed over a second after the finalizing, or if a wide file still has an earlier row.
So can the trim of a lease whose stamps were ahead of its successor's. An exact fix needs the catalog to keep the stamps of trimmed chunks.
The marked story `a_trim_of_an_unstamped_lease_that_was_sealed_late_moves_no_record_into_a_window_that_has_been_read` shows the late seal. The other cases have no test.

## The outcome

At level 3 a file keeps the last stamps of its trimmed chunks, which closes all these cases. Trims that were made at a lower level are as described above. See [trims that change no answer](../trims-that-change-no-answer.md).

## Trims at level 2

No stamp can be kept there, so the catalog can only say when one may have mattered. A trimmed frame is later than one that is left in three ways.

| Cause | Who sees it |
|---|---|
| The file is older than stamps | The leader. It no longer guesses when the last unstamped lease was sealed, which a migration makes late |
| The cluster's time has gone back over the time | The leader, from its list of steps |
| The time follows only resends, whose stamps are rounded down to its second | The reader |

The reader then resolves the time both ways, as for a stamp that couldn't be read, and fails with `WindowTrimmed` if they differ. That goes for a read with one bound too, which used to be off by up to 4 s in silence.
The reply's format is frozen, so the leader says this with an empty range of candidates. Readers of 0.3.0 ignore that, and so lose the guess.

We didn't doubt every time that a trimmed row is later than. `cat --since 1h` beside a retention of an hour would then fail at random, and so would a job that trims up to each window's last record.
The price is that a step back of under a second, which isn't listed, can still move a time by that much, if it comes just as the trimmed lease ends.

The marked story has lost its mark, and now demands the exact outcome at each level. Two more stories cover the other causes. The simulator's scan by windows accepts the new stop only where the catalog names such a doubt, or a stored resend has the stamp of that very second.
