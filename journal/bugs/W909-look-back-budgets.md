# W909: The limits on look-backs let repeats through

## How it showed

Twenty honest writers came back from one failover, one after another, and from the eleventh on a polling consumer got repeats. So did splits, and a reader whose table of writers was full.

## Cause

A reader that had spent its budget delivered a resent record without looking for its first copy. [The budgets](../limiting-look-backs.md) traded a right answer for time.

## Fix

The cursor's debt is deleted. A reader looks back as far as it takes, and with a full table it does so for one writer at a time. Only a reader that allows repeats still has the limit of 256 MiB, and the credit for a full table.

## Test

`cargo test --workspace --test scripted repeats::`

## Cost

A writer that claims an old first send can make each split, and each resumption from a cursor, read the whole file once. With more than two million writer ids it can cause a look-back for each record.
It can slow only the readers of files that it may append to. `a_writer_can_make_a_consumer_scan_the_file_once_for_each_poll…` counts the frames. Time was not measured.

## Review

An independent review found that the limits still bound a reader from the end or the last records, such as `tail -f`, which allows repeats without being asked. Once it had forgotten a writer, it could repeat in silence a record that it had itself delivered.
Such a reader now stops allowing repeats when it first forgets a writer, which by default takes 131,072 writers. `a_follower_from_the_end_does_not_repeat…` failed before that change. The checker no longer excuses a repeat in any reader.

A second independent review read the changes to the filter, and the gateway's unlimited wait for a seal (2cacd5b), and found no overflow or panic. It ran nothing.
