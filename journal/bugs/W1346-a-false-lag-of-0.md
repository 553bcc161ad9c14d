# W1346: A directory's listing showed a lag of 0 that wasn't true

- **Found by** an independent check of clients' histories.
- **How it showed.** `consumer list /d` showed 0 for a pool that had yet to commit an acknowledged record, in 10 of 24 rounds.
- **Cause.** If any file had more records than the catalog knew, the client listed all the consumers again, and confirmed nothing in that second listing.
- **Fix.** Only the files that were counted again take their rows from the second listing.
- **Tests.** `no_listing_of_a_directory_shows_a_lag_of_0_that_it_has_not_confirmed`.
- **Cost.** None.
