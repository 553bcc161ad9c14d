# W39: A deleted replica came back as one that had lost its frames

## How it showed

An independent review of [L40](L40-a-last-chunk-cut-between-frames.md) had the store's random crashes require that no start finds a replica shorter than its recorded length. One seed in 8,000 did.
A replica's file was removed, the sync of that failed, a seal was sent again, and the server stopped. The next start listed the replica as damaged.

## Cause

The replica stays listed until its removal is durable. The seal recorded its length again while it was finding out that the file had gone.

## Fix

No length is recorded for a replica that is being removed.

## Test

    cargo test --workspace --test store follows_a_failed_removal

It failed before the fix.

## Cost

None.

## Review

An independent review read the change and ran its test. It found no fault, and ran no new attack.

A second independent review made syncs fail at several moments of a removal, and then ran every sequence of three of: a seal, a shorter seal, a copy, a removal, an examination and a wait. It did so for a replica in the log and for a copied one, and ended with a crash or a power cut.
No start of the 864 found a replica shorter than its record. Nor did 10,000 seeds of the store's random crashes.
