# W302: Evidence that a seal was short was dropped

## How it showed

An independent reading of the code found five places, and stories confirmed all but the Kafka producer's. All need a seal that was made from fresh images or clones.

## Causes and fixes

| The evidence | What happened | Now | The cost |
|---|---|---|---|
| A writer's commit mark that comes after the seal | It was ignored | At level 2 the catalog records it. Readers stop at the seal's end, and an alarm lasts until a disk brings the records back or a trim passes them | Numbered readers stop at a leap, even after the records are back |
| A late disk can't read what it has beyond the seal | That counted as having nothing, and the replica was discarded | The replica stays, and an alarm offers `repair give-up` | A sector that stays bad needs that command |
| Restored records are trimmed before a reader catches up | Without proof of a commit, the reader only logged a warning. A last batch never has that proof | It fails with `Missed`, unless it allows repeats. At level 2 the amendment is kept | It also fails where those records weren't acknowledged |
| The leader finds fewer of a Kafka producer's batches than its gateway saw committed | The gateway took that for forgetfulness, confirmed retries of the lost batches, and appended past them | Unless the leader may have forgotten, a retry is stored, and a later batch is refused as out of order | None |
| A disk can't save its stamp | It went on taking appends, so an image of any age passed for new | It counts as failed until the stamp is saved | A failed write of the stamp ends the disk's leases, as any other does |

## Tests

    cargo test --workspace --test stories -- reopened_seals::evidence a_commit_mark_that_races
    cargo test --workspace --lib an_unknown_producer_starts_at_zero

## What is left

A writer shows its commit mark only when it can't reach its primary. A stamp that fails for want of file descriptors is retried, and doesn't fail its disk.
