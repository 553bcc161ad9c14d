# W442: Coordinators on images from before an upgrade numbered old records from 0 again

- **Found by** a review of the journal's admitted faults, as BW9.
- **How it showed.** In the simulator, a file's records had the numbers 0 to 11 both in the lost history and after `accept-loss`. Had it been trimmed before the first finalizing, those would have named other records.
- **Cause.** `accept-loss` first raises the catalog to its servers' level. That entry numbered the old records, and the leap came only with the next.
- **Fix.** The entry that finalizes to level 2 numbers nothing. `upgrade finalize` follows it with one that does, and `accept-loss` with the leap.
- **Cost.** One more log entry in an upgrade from 0.1.0. A lost history that had finalized only to level 1 is replayed by that level's rule, which is frozen.
- **Test.** `images_from_before_there_were_numbers_give_no_number_to_a_second_record` failed without the fix.
