# H46: The chunk after a hidden torn write made a seal wait for an operator

## How it showed

An independent review of [L40](L40-a-last-chunk-cut-between-frames.md) scripted it. A power cut tore a commit group that had the end of one chunk and the start of the lease's next, and the torn sector couldn't be read at the next start.
When it read again, the disk said that the first chunk had lost its end, though those frames had never been confirmed. Another restart didn't help.

## Cause

The start couldn't see the tear, so it kept the next chunk's frames, and a later chunk is proof that the one before it was whole ([L32](L32-a-replica-cut-between-frames.md)). Reading the segment again cut only the replicas that had a gap.
A later start did drop those frames, but their length had been recorded by then, so they counted as lost.

## Fix

No length is recorded for frames in an incomplete segment. When the segment proves to be torn, the lease's next chunk is cut too, as a start would cut it.

## Test

    cargo test --workspace --test store follows_a_hidden_tear

Both tests failed before the fix.

## Cost

While a segment has an unreadable part, nothing notices if the whole segment vanishes with frames that no seal has kept.

## Review

An independent review showed that the next chunk was kept for good if a seal that it didn't match had it locked at that moment. The cut now waits for the lock, and is dropped only if a seal or a copy has settled the chunk's length meanwhile.
The test `…goes_once_it_is_unlocked` failed before that.
