# W1481: A directory's follower with a stop skipped the records before it

- **Found by** an independent test of [W1341](W1341-a-start-at-the-end-skipped-records.md)'s fix.
- **How it showed.** With `last=0&follow=true` and an `until` 4 s ahead, a directory's read gave none of 30 records that were appended meanwhile, and ended with no error. With `last=10` it gave ten. A read of the one file gave all 30.
- **Cause.** A directory's read with a stop was turned into one that doesn't follow, since opening it waits for the stop. Such a read counts its last records back from the stop.
- **Fix.** A follower from the end stays one, so each file starts where it ended at the asking.
- **Test.** `test_a_directorys_follower_with_a_stop_gets_what_is_appended_while_it_waits_for_that`.
- **Cost.** Each file's start is found by stamps.
