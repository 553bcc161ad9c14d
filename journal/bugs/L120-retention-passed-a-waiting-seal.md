# L120: Retention deleted records that a waiting seal kept readers from

## How it showed

After a site's power cut, two of 16 servers stayed away, and the seals of their open leases waited. Appends went on past those leases, and followers waited at them.
Retention then deleted 271 records that a follower, which had been caught up, was never able to read. That also removed the lease, so `status` turned healthy.

## Cause

A retention rule used the code of an operator's trim, which may take a skipped lease whole. It judged the lease's age by the next chunk's, and nothing knew that readers had been stopped.

## Fix

`catalog/housekeeping/expiry.rs` works out how far a rule may trim, and stops at the first lease that has ended and isn't sealed. The alarm for that lease says that retention is waiting.

That alone only moves the loss to the second after the seal, when the whole backlog is past the rule. So the file also records when retention resumes.

| Option | Why or why not |
|---|---|
| Rely on the sealed chunk's time, which is the seal's | It protects nothing under a rule by size, or if the lease turns out to be empty |
| A fixed pause | Five minutes is too short for a weekend's backlog, and a day is too long after a wait of ten seconds |
| Wait for the readers | The coordinator doesn't know of them, and one that had died would stop retention for good |
| **Pause for as long as the wait, from five minutes to a day** | Chosen. A reader that can read twice as fast as the file grows catches up in that time |

The wait is taken from the time of the first chunk behind the lease, so a grant needs no new field.

## Test

    cargo test --workspace --test coordinator expiry::
    cargo test --workspace --test stories records_outlast_their_retention

Both fail without the fix.

## Cost

A file grows beyond its rule for twice as long as its seal waits. An operator's `trim` works as before, and so does the preview of a new rule, which counts what the rule will drop in the end.

## What is left

Until an upgrade is finalized, an entry that expires a file is applied by the old rule. The leader proposes one only for chunks before the lease, but that entry can still take the lease with them.

[L460](L460-retention-passed-a-chunk-out-of-reach.md) later made retention wait for a recorded chunk whose holders are all down.
