# W1342: A read with only `--since` passed a lost history

- **Found by** a review of [W1065](W1065-a-window-passed-a-lost-history.md)'s fix, and shown by an independent test of restores.
- **How it showed.** After a restore, `cat --since` exited 0 without an acknowledged record of its range. With `--until` too, it failed.
- **Cause.** Only a read with two times asked whether a lost history lay between them.
- **Fix.** Every read from a time asks, with any stop or none, and so do its splits.
- **Test.** `each_window_that_may_have_had_records_of_a_lost_history_fails`.
- **Cost.** Such a read needs `--allow-gaps` for as long as its time is before `accept-loss`.
