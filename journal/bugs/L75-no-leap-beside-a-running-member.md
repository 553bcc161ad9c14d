# L75: Two histories got one term if a member that was cut off kept running

## How it showed

It was found in a review of [L52](L52-two-histories-leapt-to-one-term.md). One of three coordinators was cut off, while the other two elected a leader and committed. Those two then went back to old images, and the partition healed.
The next election reused the lost history's term. When the newer directories were put back, no member stopped, and the two histories were taken for one.

## Cause

A restarted member skipped terms only if no member at all was running. One that was running had never heard of the lost term.

## Fix

A restarted member skips terms whenever some quorum has no running member (`may_lack_terms`). It first waits for a leader that has lost its quorum to step down, until 4.5 s after its own start at most.
Entries that such a leader took after the poll could otherwise be replaced after the leap, and it would keep a needless copy.

## Test

    cargo test --workspace --test simulated -- run_throughout beside_their_leader

The first test failed before the fix. The second checks that an ordinary restart of three of five under load keeps no copy.

## Cost

If most coordinators restart at once beside their leader, there is now always an election, and about a second more without a leader.
A member that was away throughout, with entries that were never committed, may then keep a copy and raise its alarm, as it may after a restart of all. No format changes.

## What is left

Nothing that we know of.

## Review

An independent review ran twelve patterns of restarts under load, on 40 seeds each, half of them with slow syncs. In none of those 480 runs did a member stop or keep a copy, and the members always came to agree.
The leader stayed through restarts and crash loops of one follower of three and two of five, and through restarts of one of five while another was down.
Rolling restarts, with or without a pause, took at most three elections. A restart of a bare majority took at most one, and left at most 2.7 s between commits.
The second test above fails if the wait for the leader is removed.
