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

If only the first of the two lost records becomes a void, a cursor between them still passes the second. `lost_end_around` appears to take the void for stored frames. No fix has been tried, and there is no marked test.

The fix also stopped readers that began among sound records, many chunks beyond the loss, in seeds 33, 2735, 2838, 3140, 1000000450 and 1000000507. Reading on to the first frame didn't mend that. So the rule now covers only the chunk of the loss and the next, and a reader that starts further into a lost end isn't told, as before the fix.
