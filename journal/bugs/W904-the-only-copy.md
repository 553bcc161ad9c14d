# W904: A reader that started in mid-file dropped a record's only remaining copy

## How it showed

Records 0 and 1 were in a chunk that was trimmed, lost or damaged, 2 and 3 were in the next, and 1 to 3 were resent into a third. A reader that started at the third never got record 1.

## Cause

The duplicate filter kept one high-water mark for what lay before the reader's start, and so took a writer's later record for proof of its earlier ones.

## Fix

The filter keeps the runs of sequence numbers that it has really seen (`read/dedup/sequence_set.rs`), and drops a record only if it has seen a copy of that very record. That also covers a hole between two chunks that are left.

## Test

`cargo test --workspace --test scripted a_copy_that_is_gone`

## Cost

Each remembered writer has a small allocation. A reader may make a look-back that the mark would have spared it. Neither was measured.

## Review

An independent review showed that the filter, which kept 16 runs for each writer, repeated records in silence once more frames than that had been given up on among one writer's outstanding records.
It now keeps every run within 16,384 of the writer's highest number, which is as many records as can be outstanding. If a table gains 262,144 runs beyond 16 for each writer, it is emptied, and look-backs refill it.
`cargo test --workspace --test scripted holes` has a test for each. The first failed before this change.
