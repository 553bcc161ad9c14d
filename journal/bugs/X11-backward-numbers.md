# X11: A writer that numbers its records backwards can stop readers

## How it showed

The fix for [W24](W24-order-after-giving-up.md) admitted it, and an independent review scripted it. A writer appends its record 5, has the lease handed over, and appends a record 2 that it marks as first sent at offset 0.
Every reader that hadn't seen the file's first record then failed with `OutOfOrder`, even in a file that had lost nothing. So did every reader that had passed a void anywhere. That breaks promises 88 and 89 of the frozen list.

## Cause

The reader took the writer's word for where the first copy had been, and didn't check that anything was missing there.

## Fix

A lease that holds an honest writer's record 5 also holds its record 2, earlier, if that is resent later (S8). So the filter notes, with each writer's newest delivered record, a lower bound on where that record's lease starts.
A resend is late only if a hole ends above that bound: a trim, a void, a damaged or lost chunk, or the cut of a seal. A cut counts only if the later record wasn't finalized when it was read.
Otherwise the writer has lied, and the reader delivers its record, as it would any other that the writer had misnumbered.

A reader from the end that has shortened a look-back counts every lease that began before its start as having a hole.

## Test

```sh
cargo test --workspace --test scripted order::
```

The tests of a file that has lost nothing, and of a follower from the end, failed before the fix. Another shows that a cut before the reader's start still stops it.
`readers_from_anywhere` runs honest writers through random trims and second seals. In 400 seeds, with 30 readers each, none gave a record out of order, and 1,213 stopped.

## Cost

Each remembered writer takes 8 more bytes. No format or message changed. Speed was not measured.

## What is left

A hostile writer can still stop a reader if it has a record in a lease that the reader saw only in part, and something before that record is gone. Such a lease has a void, or is the first that the reader reads of a trimmed file.
A writer that attacks in every lease therefore stops each new reader of a trimmed file, though no reader that has got past its first lease. `cargo test --workspace --test scripted no_reader_of_a_trimmed_file` is marked as expected to fail.

No reader or primary can tell that case from an honest one. The hostile writer can do just what an honest one does: send record 2 early in a lease and record 5 late in it, ignore the acknowledgements, and resend both under the next lease.
Once a trim falls between the first copies, a reader that has given record 5 can only drop record 2, which breaks promises 4 and 35, give it, which breaks promise 19, or stop.
It stops. Revoke the writer's token, and read with repeats allowed, which never stops so.

The same goes for a read that follows another, from a cursor, an offset, a number or the window before. One resend that points into a trim, a void or a cut stops it with `MayRepeat`.
An honest writer that was paused sends the same bytes, and giving its record was the silent repeat of [W720](W720-a-bare-offset-after-a-trim.md). Telling them apart would take a list of every trimmed record's writer.

A resend that points at the file's start also makes each reader that began later read the whole file once. Any limit in the reader would either repeat an honest record or be one more way to stop it.
A primary could refuse resends from over an hour ago, which would bound that at an hour of appends. But a writer that was cut off for longer would then fail, and the lie about a recent trim would remain. This wasn't built.

Seed 1000000617 shows that wait. One false bound sends an honest read back over half the file, which is 920 chunks of 1,293 bytes. An independent check found that it rereads nothing, but that it and every other reader of old chunks get only about five a second, so it would take minutes.
The spinning disks are probably saturated by the 140 replicas a second that appends create, but that isn't proven. The seed runs by itself, as the marked test `a_false_bound_on_a_resend_keeps_no_reader_waiting`.

## Review

An independent review read the fix, and ran its scripted tests again. It found no honest writer's record that the narrower rule lets out of order, and made no attack of its own.

A second independent review ran honest writers against [a model](../hunt-readers.md) with trims, voids and cuts. The narrower rule let no record out of order. That review also confirms the argument above: the two writers send the same bytes, so no stamp or check can tell them apart.
It considered three ways to keep the honest case from arising, and built none of them:

- A primary could refuse a resend whose bound has been trimmed. The hostile writer would then resend first, and wait for the trim.
- A trim could keep whatever a stored resend points back to. A writer that resends in every lease would then stop every trim, which breaks promise 89 more badly.
- A trim could keep the rest of a lease out of sight, for look-backs alone. Readers would then drop the resend, and a reader of the trimmed file would miss a record that was acknowledged above its start, against promise 35.

## Outcome

Fixed in 0.4.0, at level 3. A resend is stored only in a window, with a bound that no trim has passed, and the leader searches once for all readers. A false bound can still stop readers if it spans a loss that was accepted within its window's reach. See [readers keep only a position](../readers-keep-only-a-position.md).

At level 2 the stops remain, since these writers send an honest writer's bytes. The two tests that were marked now demand the stop at that very record, and every record with repeats allowed. Two things had become worse there, and are mended:

- A hole in an earlier lease counted. The search now ignores holes before the lease of the writer's later record, which would have had the copy (S8), if the reader began before that lease.
- A read that allows repeats could search 128 GiB. It searches 256 MiB again, not counting what it has read itself, so that a busy file's honest resends are still dropped. The three tests of that limit are back. They allow the limit itself to be read, where 0.3.0 read nothing for a bound beyond it, since the copy is often much nearer than its bound.

Two differences from 0.3.0 follow from the design, and last until the upgrade is finalized. `tail -n` no longer allows repeats unasked, so it searches as far as it takes. A limit would make it give an old record as the newest.
And a reader has no table of writers, so a false bound into a trim stops one that had read the trimmed part, and each chunk with such a bound costs a search.
