# L6: Another cluster's cursor was accepted

## How it showed

With a cursor from another cluster, a reader skipped 105 of 150 records with no error, and `trim --cursor` destroyed them.

## Cause

A cursor named its file by id, and every cluster gives out the same ids.

## Fix

A cursor and a split carry the cluster's id. A reader, a stop and a trim compare a cursor's id with the one that `Open` gives. Every layout has the id too, which refuses another cluster's split, and stops a
running reader whose cluster is made afresh at the same address. The command line, the gateway and Python all use this one cursor. A restored cluster keeps its id, so its cursors carry on.

A cursor of the earlier format is recognised by its checksum, and is refused with the offset to seek to. Accepting it would have left the bug in for every saved cursor.

## Test

`cargo test --workspace --test cluster foreign_cursors`, `cargo test --workspace --test scripted another_cluster`, the unit test `a_cursor_of_the_first_format_is_refused…`, and the probe `cursors`.

## Cost

The cursor's format changes, and its text is about 25 characters longer. `Opened`, `Layout` and `Split` each have one more field. Speed was not measured.

## What is left

Two clusters that were restored from one backup have the same id. Only the check for a lost history (S19) tells their cursors apart.

## Review

An independent review read each place that takes a cursor or a split, and found none that skips the check of its cluster. It ran the tests above and the probe `cursors`, which pass.
