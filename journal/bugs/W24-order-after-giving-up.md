# W24: A resent copy of a record that was given up on was read out of order

## How it showed

An independent review of [L1](L01-rot-taken-for-the-end.md) found it. A writer's records 0 to 3 are in one chunk, and an operator gives up on the frame of record 2. The writer had sent records 1 to 4 again, into the next chunk.
A reader then got 0, 1, 3, 2, 4 with no error. That breaks the order of promise 12.

Other holes did the same. A reader got 2, 3, 1 if it began at record 2, and the first copy of record 1 had been trimmed, was damaged on every replica, was in a lost chunk, or had been cut by a second seal.
The guide admitted that, and the checker excused it.

## Cause

The reader has delivered record 3 by the time that it meets the only remaining copy of record 2, and it must not drop that copy ([W904](W904-the-only-copy.md)). Nothing compared the two numbers.

## Fix

The duplicate filter keeps the highest sequence number that has been delivered of each writer. A look-back supplies it for a cursor's earlier readers and for a job's earlier splits. A resent record with a lower number, and no earlier copy,
stops the reader with the new error `OutOfOrder`. The error says to allow repeats, and that read gives the record. `cat --allow-repeats` no longer needs a starting place, and splits and Python's `scan` take `allow_repeats` too.

A primary takes a writer's records only in order, from its oldest outstanding one (S8). So a lease that holds record 3 also holds record 2 if that is resent later, and an honest record is late only for a reader that missed a part of that lease.
The check is therefore made only if that lease has a hole ([X11](X11-backward-numbers.md)). A lease that merely loses its end, as by a second seal or a restore, can't reorder anything for a reader that saw its start.

A reader from the end or the last records allows repeats without being asked, so its look-back may give up. By the same argument a late record had a copy before that reader's start, and the reader isn't owed it.
So it skips the record if the later one was committed, and fails if that was provisional, since a second seal could then leave the resend as the only copy. Once it has passed a void it is as strict as any reader.

The reader can't put the records back in order. When it meets record 3 after a void, the resend may not have been stored yet, and if record 2 was acknowledged it never will be. Holding record 3 back would stop the file for ever in that case.

Routine retention shouldn't cause that error, so a rule takes the chunks of a failed-over lease only when all of them have expired (`retention_takes_a_lease_that_was_failed_over_whole…`). Such a lease is known by its last chunk, which has the seal's version.
The error remains possible where nothing marks the lease: if the cut was made while it was still open, if its seal fell exactly at a chunk's end, or if a reply was lost at a hand-over. A lease of over 512 chunks goes in several entries, one straight after another.

## Test

```sh
cargo test --workspace --test scripted order::
```

The checker no longer excuses disorder in any reader.

## Cost

A read that used to succeed out of order now fails, until it is made with repeats allowed or starts elsewhere. After `repair give-up` that lasts until the chunk is trimmed. With no operator involved, it takes a trim that falls
between two records that one writer had in flight at a failover. A hostile writer can [cause the error](X11-backward-numbers.md) too. Each remembered writer takes 16 more bytes. Speed was not measured.

## Review

An independent review ran the probes `duplicates`, `cursors`, `forged_record`, `rot_everywhere`, `mid_lease_rot` and `last_copy_rots`, and each promise held. It narrowed what a hostile writer can do ([X11](X11-backward-numbers.md)),
and added a test of seals that cut a lease before the reader's start. It found no honest history in which the error replaces a right answer.

Promises 19 and 35 of the frozen list do conflict once the reader has given a later record: one forbids the second copy, and the other demands it. The reader keeps 19, and gives the copy when asked to. Where it has given no later record, it keeps both.
A reader from the end that skips a late record breaks neither 25 nor 28, since the record was committed before that reader began, and it would skip it as a duplicate if nothing had been trimmed.
