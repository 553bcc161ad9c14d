# W23: A reader gave up on a first copy that a silent replica might still have

## How it showed

In the simulator's seed 292, a reader that resumed from a cursor stopped with `MayRepeat` in a file that had never been trimmed. A frame had rotted on two replicas, and the third replica's server was down.

## Cause

A provisional seal names as holders only the replicas that have matched it so far, which here was one. The client reported a frame as damaged on every replica once all the *listed* holders had given bad bytes,
and a look-back takes that error to mean that the rest of the chunk is gone. A listed holder that is silent already prevented that error, but the silent replica was not listed. The simulator's check was right, and is unchanged.

## Fix

If a chunk is provisional or unsealed and has fewer than three holders, bad bytes from all of them give the retryable error `Unavailable`, and not `Damaged`. So a look-back waits, and then fails with that error. A follower keeps waiting.

## Test

```sh
cargo test --workspace --test scripted holders_of_a_provisional_seal
tallyfs-sim replay 292
```

The first test got `MayRepeat` without the fix. The second shows that a copy which is damaged on all three holders still counts as gone.

## Cost

A reader of such a frame waits for its whole `give_up_after`, and one that allows repeats no longer looks past it, just as when a listed holder is down. No format or message changed. Speed was not measured.

## What is left

The holders of a *finalized* chunk are still taken to be all of its replicas. If repair could mend the frame from a disk that is no longer a holder (L17), a look-back that comes first counts the copy as gone. This was seen in the code, and has no test.

## Review

An independent review ran the `scripted` tests, which pass, and read the fix and both places that act on `Damaged`. It did not replay the seed, and it found no new fault.
The fix only turns one error into another that is retried with a fresh layout, so it can neither skip nor repeat a record. An open lease always lists three replicas, and is unaffected. The case under "What is left" still has no test.
