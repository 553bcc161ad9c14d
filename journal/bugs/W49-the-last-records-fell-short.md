# W49: A read of the last records gave too few, with no error

## How it showed

An independent review scripted it. `tail -n 3` counted a resent record, since the chunk with its first copy was provisional. That chunk was finalized before the records were read. The reader then dropped the resend as a duplicate, and ended after two records.
That breaks promise 32 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

The check that all the counted records had been given took a dropped one for given.

## Fix

Only a delivered record counts. The read ends with `Unavailable`, and says to read again, as it does when a second seal has cut a counted record.

## Test

```sh
cargo test --workspace --test scripted not_short_in_silence
```

It failed before the fix.

## Cost

None, since the fix for [W52](W52-the-last-records-counted-a-late-resend.md) has the count leave such a resend out.

## Review

An independent review found that this fix turned an ordinary failover into an error, left a follower short, and could fail for good on a file at rest. That is [W52](W52-the-last-records-counted-a-late-resend.md). [W53](W53-a-follower-began-short.md) has since fixed the case of records that don't fit in memory.
