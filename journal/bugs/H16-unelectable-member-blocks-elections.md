# H16: A member that could not be elected blocked every election

## How it showed

A restarted follower would vote for nobody after a leader that could not call out had logged one more entry. After a power cut, four of five never elected because the fifth, whose disk had hung, was one entry ahead.
`member remove` counted a hung disk toward the remaining quorum, and nothing committed afterwards.

## Cause

A restarted member's second poll could raise its recovery bound (S18). `member forget` refused any member that answered, and `member remove` did not look at the state of disks.

## Fix

A later poll only lowers the bound. A member with a hung disk can be forgotten, and its status is then ignored until the disk answers. A member that waits on its bound logs why.
Hung disks are watched for from the start, and not only once Raft runs. `member remove` does not count them.

## Test

```sh
cargo test --workspace --test stalls -- cannot_call hangs hung_disk
```

## Cost

None was found.

## What is left

The power cut with a hung disk still takes one `member forget`, for the reason given in [H23](H23-four-of-five-after-a-power-cut.md).

## Review

An independent review read the change and ran its tests, and found nothing. Its original tests were marked as failing on a90b95d.
