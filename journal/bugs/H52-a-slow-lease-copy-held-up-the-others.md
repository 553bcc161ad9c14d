# H52: A slow copy of one unsealed lease held up the copies of all others

## How it showed

It was found in a review of [H50](H50-a-seal-never-ended-on-slow-disks.md). One lease's last replica was being copied from a disk that read 30 kB a second. Another lease was then left with one replica on a healthy disk, and had no copy two minutes later.

## Cause

The leader copied such leases in rounds, and looked for new ones only when every copy of a round had ended.

## Fix

Each lease has a task of its own (`keep_copied` in `repair/lease_copies.rs`).

## Test

    cargo test --workspace --test slow_sources a_slow_copy_of_one_unsealed_lease

It failed before the fix.

## Cost

None.

## What is left

The leader still copies at most 16 leases at once, so 16 slow copies would delay a seventeenth.

## Review

An independent review read the fix, and ran nothing. It found no fault. What is left is a wait, and loses nothing.

A second review cut the power of nine servers that had 6 or 24 open leases, and restarted five of them, one with a slow disk. In two of its three runs it also killed the coordinators in turn. Five minutes later, every lease that had a replica on those five had at least two,
and once the others returned, every record could be read. It found no fault.
