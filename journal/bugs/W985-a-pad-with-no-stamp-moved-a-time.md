# W985: A pad with no stamp moved a time, for some searches only

- **Found by** the simulator, in seed 3136.
- **How it showed.** An operator gave up on a chunk's rotten pad, so no record was lost. Windows after that chunk were then empty, with no error, and two windows that met could give the same records.
- **Cause.** A seal's new pad has no stamp, and a chunk with such a pad counted as later than any time before its row's. That is right for a lease's first chunks, from before it had stamps. In the middle of a lease it made the bisection's answer depend on which chunks were probed.
- **Fix.** If the chunk's first frame has a stamp and no record was lost, its frames' stamps decide. A chunk that has a void is probed before the bisection, so every search sees it.
- **Test.** `a_pad_that_a_seal_has_made_afresh_moves_no_time` and `windows_meet_though_a_chunk_has_lost_its_last_record_and_its_pad`.
- **Cost.** In a file that has amendments, a search lists them once more. It reads one more frame where a pad has no stamp.
