# W50: A reader of the last records gave a resent record out of order, after a seal cut a record that it had forgotten

## How it showed

Seed 8505135 of [a test against a model](../hunt-readers.md) found it. A reader of the last records gave a writer's record 3 from a provisional chunk, and then forgot that writer. A second seal cut record 3. The reader then gave the resent record 2, with no error.
That breaks promise 19 of [the frozen list](../../testing/promises/PROMISES.md). It is a twin of [W37](W37-a-trim-hid-a-forgotten-record.md). It took over 100,000 writers, until the fix for [H64](H64-a-follower-stopped-at-a-slow-seal.md) had readers forget sooner.

## Cause

Such a reader gives a resend that it has counted without asking the filter, if it knows of no later record. It looked for one in the file and in its table, but not in its list of provisional deliveries, which is all that is left of a record that was cut.

## Fix

It looks there too.

## Test

```sh
cargo test --workspace --test scripted after_a_cut_of_a_forgotten
```

It failed before the fix, with the record out of order.

## Cost

No format or message changed.

## Review

Since [W52](W52-the-last-records-counted-a-late-resend.md), such a resend is counted only if the later record appears after the count. An independent review changed the test to that case, and saw it fail without this fix. It also ran [the model](../hunt-readers.md#review) on new seeds.
