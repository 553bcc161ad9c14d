# W100: A copy that still had a rotten frame took its replica off the list of damage

## How it showed

A review of [L69](L69-a-copy-and-a-source-that-rots.md) scripted it in the store. A verbatim copy replaced a damaged replica, and the disk reported no damage until the replica was next read.

## Cause

Installing a file forgets what was known of the one that it replaces. Other copies are verified as they arrive, but a verbatim one isn't.

## Fix

A replica that was listed as damaged is listed again in the very step that installs the copy, and the store scans it to find out.

## Test

    cargo test --workspace --test store stays_damaged_until

It failed before the fix.

## Cost

One scan of the replica.

## What is left

Nothing that is known.

## Review

An independent review read the fix. The replica is off the list between its installation and its listing, for about one sync. A crash just then can leave it unlisted until a read, a seal or a scrub verifies it, each of which checks every frame that it uses. That wasn't run.

That window is now closed. Crashes at 300 points had failed to show it, because it opens only when the copy is longer than the replica that it replaces, and so has its length recorded with a sync.
`a_replica_is_listed_as_damaged_at_every_step…` installs such a copy on a disk with slow syncs, and looks at the list throughout.
It fails without the fix.
