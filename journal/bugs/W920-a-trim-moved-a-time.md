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
