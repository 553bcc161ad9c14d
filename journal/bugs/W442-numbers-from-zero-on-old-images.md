# W442: Coordinators on images from before an upgrade numbered old records from 0 again

- **Found by** a review of the journal's admitted faults, as BW9.
- **How it showed.** In the simulator, a file's records had the numbers 0 to 11 both in the lost history and after `accept-loss`. Had it been trimmed before the first finalizing, those would have named other records.
- **Cause.** `accept-loss` first raises the catalog to its servers' level. That entry numbered the old records, and the leap came only with the next.
- **Fix.** The entry that finalizes to level 2 numbers nothing. `upgrade finalize` follows it with one that does, and `accept-loss` with the leap.
  Level 1's rule is frozen, and an independent test of the core showed the same fault where 0.2.0 had finalized the lost history. There `accept-loss` refuses until `upgrade finalize` has gone straight to level 2.
- **Cost.** One more log entry in an upgrade from 0.1.0. Images from 0.1.0 can no longer be brought back to level 1.
- **Tests.** `images_from_before_there_were_numbers_give_no_number_to_a_second_record` and `images_from_before_level_1_numbered_the_records…` failed without the fix.
