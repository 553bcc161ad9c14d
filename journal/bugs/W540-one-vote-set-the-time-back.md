# W540: One slow machine set the cluster's time back

- **Found by** an independent test of whole-system histories.
- **How it showed.** The coordinator and one of six chunkservers started first, a day slow. Earlier windows were empty from then on.
- **Cause.** The median was of whoever had been heard in two heartbeats, and no vote was counted once the time had gone back.
- **Fix.** Silent servers count against a majority, the votes are always counted, and no settled time is passed.
- **Test.** `a_few_machines_that_start_first_with_a_wrong_time_change_no_window`.
- **Cost.** See [W380](W380-every-clock-set-back.md).
