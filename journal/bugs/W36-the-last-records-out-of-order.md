# W36: A reader of the last records gave a resent record out of order

## How it showed

At commit `652229ba`, seed 1000000188 of the simulator failed. A follower that began at a file's last records gave a writer's records 24, 26 and 25, with no error. An operator had given up on the first copy of record 25.
That breaks promise 19 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

Such a reader first counts the records, and then delivers each resent one that it counted, without asking the duplicate filter. [W24](W24-order-after-giving-up.md) made an exception for a late record, but only while the reader's repeats were implied.
That state ends when the reader passes a void or forgets a writer. It should then have become stricter, and for those records it stopped checking at all.

## Fix

A counted record goes through the filter whenever a later record of its writer has been delivered, unless the caller has allowed repeats. So does one whose writer the reader may have forgotten, which has it look back first.
The exception also missed a record whose earlier copy a look-back had found in the meantime. That one is now a duplicate if it is late.

## Test

```sh
cargo test --workspace --test scripted the_last_records_are_not_reordered
```

The test of a void and the test of a forgotten writer both failed before the fix. The third case was found by reading, and has no test. The seed passes on `652229ba` with the check of order alone applied to it.

## Cost

Such a read now stops with `OutOfOrder`, as any other does. A reader of the last records that has forgotten writers may look back once more. No format or message changed.

## The other two seeds that failed at that commit

Both were faults of the simulator, and each passes on that commit with only the simulator mended ([the changes](../replaced-tests.md#the-last-reads-of-a-trimmed-file)).

- In 6730154, a trim fell between the first copies of two records that were then resent. The last scan stopped with `OutOfOrder`, as W24 says that it must.
- In 1000000186, an unacknowledged frame rotted on both servers that had it, and the lease was copied. The seal rightly waited, and its alarm named the copy, at which the simulator's operator wouldn't give up.

## Review

An independent review ran the tests again, and one attack, which broke the fix: [W37](W37-a-trim-hid-a-forgotten-record.md).
