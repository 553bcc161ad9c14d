# W1352: Kafka's `latest` passes a new record of a wide file that is numbered before an old one

- **Found by** a review of [W990](W990-a-follower-skipped-what-came-while-it-waited.md), and shown by an independent test of its leads.
- **How it shows.** With no fault, `latest` lay above 3 of 6 records that were sent 0.1 s after the request, in 16 of 20 rounds. `consumer seek --to-end` did the same.
- **Cause.** Each lease's records are numbered when its primary's heartbeat comes. One lease's new records can so be numbered before another's old ones, and then no number divides them.
- **Fix.** A seek now goes to the lowest new number. It skips nothing, and may give older records that had no numbers yet.
- **Tests.** `kafkas_latest_is_above_an_old_record_that_is_numbered_after_a_new_one_and_a_seek_is_below_both`. `kafkas_latest_is_below_a_new_record_that_is_numbered_before_an_old_one` is marked as expected to fail.

## What is left

`latest` stays above every old record, since a job may end there. Only a barrier in the numbering can give it both: every lease would be numbered up to its mark before anything later. That hasn't been built.
Having the primaries send heartbeats at once would narrow the window, but does nothing while a lease fails over, and lets any reader load the leader. It was rejected by reasoning.
