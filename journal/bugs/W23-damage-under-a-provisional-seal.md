# W23: A reader gave up on a first copy that a silent replica might still have

## How it showed

In the simulator's seed 292, a reader that resumed from a cursor stopped with `MayRepeat` in a file that had never been trimmed. A frame had rotted on two replicas, and the third replica's server was down.

## Cause

A provisional seal names as holders only the replicas that have matched it so far, which here was one. The client reported a frame as damaged on every replica once all the *listed* holders had given bad bytes,
and a look-back takes that error to mean that the rest of the chunk is gone. A listed holder that is silent already prevented that error, but the silent replica was not listed. The simulator's check was right, and is unchanged.

## Fix

If a chunk is provisional or unsealed and has fewer than three holders, bad bytes from all of them give the retryable error `Unavailable`, and not `Damaged`. So a look-back waits, and then fails with that error. A follower keeps waiting.

A *finalized* chunk can have a replica that isn't listed too: an audit removes a holder that comes back short, and repair still takes frames from it ([L17](L17-short-replicas-as-sources.md)). A look-back that came before that repair
counted the copy as gone, so a cursor got `MayRepeat`, and a reader from an offset got a second copy. Now a look-back counts a damaged frame as gone only if its chunk has three holders. Otherwise it fails with `Unavailable`,
and the same reader goes on once the frame is repaired. Only an audit shows what a former holder has, and its server may be down, so the coordinator couldn't say more.

## Test

```sh
cargo test --workspace --test scripted holders_of_a_provisional_seal
cargo test --workspace --test scripted former_holder
tallyfs-sim replay 292
```

Both scripted tests of a copy that is awaited got `MayRepeat` without the fix. Another shows that a copy which is damaged on all three holders still counts as gone.

## Cost

A reader of such a frame waits for its whole `give_up_after`, and one that allows repeats no longer looks past it, just as when a listed holder is down. If a finalized chunk has lost a holder for good, and the frame is damaged on the others, a reader that has to look back over it needs one run with repeats allowed, as its error says. No format or message changed. Speed was not measured.

## What is left

A frame that is damaged on three holders counts as gone, even in the moment before a fourth, excess replica is discarded.

## Review

An independent review ran the `scripted` tests, which pass, and read the fix and both places that act on `Damaged`. It did not replay the seed, and it found no new fault.
The fix only turns one error into another that is retried with a fresh layout, so it can neither skip nor repeat a record. An open lease always lists three replicas, and is unaffected. It came before the fix for finalized chunks.

A second review read the fix for finalized chunks. The new error needs a lost holder and the same frame damaged on all the others, so no single fault causes it.
