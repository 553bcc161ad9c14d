# W30: `Trimmed` could be a false alarm on a wide file

## How it showed

[The design of wide readers](../wide-readers.md) admitted it. A follower has caught up with one lease, which stays open and idle while the follower reads over a hundred later ones. It saves its cursor, and all of those leases are sealed and trimmed.
A reader from that cursor got `Trimmed`, though it had missed nothing.

## Cause

The cursor has a position at the end of the idle lease. The catalog shows that nothing followed there by remembering the gaps that trims have passed, but it kept only the newest 128.

## Fix

Each gap names the versions of the leases that end in it. When the list is full, the catalog drops the oldest gap that is in no lease which overlaps the one being trimmed. A reader that has had that lease's records
can have a position only in a lease that overlaps it (W3), and there are at most 64 of those. Any other reader has missed those records, so its `Trimmed` is true.

## Test

```sh
cargo test --workspace --test catalog outlasted_many_others
```

## Cost

Each remembered gap has two more numbers, which changes the coordinators' format.

## Review

An independent review read the fix, and found no fault. It made no attack of its own.
