# W16: A consumer that trims to its cursor fails if a writer resends after the window (open)

## How it showed

An independent review of [W1](bug-W01-trimming-to-a-cursor.md) cut off a writer that never gives up, just after one of its records was stored, while another writer and a trimming consumer went on.
After a cut of 100 s the consumer skipped the resent copy. After 200 s it failed with `MayRepeat`. It repeated nothing, and the error says how to go on.

## Cause

A trim keeps two minutes of the file for look-backs. Writers give up after one minute by default, but may be set to retry for longer.

## Test

`cargo test --workspace --test cluster resends_after_the_window` is marked as expected to fail.

## What is left

No fix exists in bounded space. To judge a resend that may come at any time, someone must keep the first copy, or each writer's last sequence number, for ever, since nobody knows when a silent writer has finished.
The alternative is to make writers give up within the window. Set `--resend-window` above the longest time that the file's writers retry.
