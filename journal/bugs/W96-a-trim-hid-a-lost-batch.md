# W96: A batch that a seal had lost was taken for a repeat once a trim had passed it

## How it showed

[W18](W18-a-repeat-of-a-lost-batch.md) admitted it, and an independent review reproduced it on the catalog. All three disks lost the end of an open chunk, which had a numbered batch. The chunk was sealed short and then trimmed.
The batch was sent again within ten minutes, and was answered as stored, though no reader had ever been able to get it. That breaks promise 55 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

A trimmed offset counts as stored unless the file has had a loss since the batch was claimed. A short seal counted as none, since the coordinators can't usually tell that it is short.

## Fix

They can tell when they know of a batch that was acknowledged beyond the seal. A seal from disks alone, and a second seal, now mark each batch whose offset they leave out as lost (`note_cut_batches`).
A batch whose sender reports its offsets only after the seal is checked then, and is marked if it is lost. No batch that the seal keeps is marked, so a power cut has nothing stored twice.

## Test

    cargo test --workspace --test catalog a_trim_has_since_passed_it

Both tests failed before the fix. They restore the catalog from a snapshot before the seal, and each also has a seal that keeps the batch.

## Cost

The catalog has an index of the batches' offsets, which is in memory only, with an entry of 24 bytes for each chunk that a batch is in. No format changed.

## What is left

If the first sender is so slow that it reports the offsets only after both the seal and the trim, the batch counts as stored. The repeat's 200 is then as true as the first, which that sender gives just as late.

## Review

An independent review found that the first fix counted a loss for the whole file. A retry of any other batch, which the seal had kept, was then stored twice, against promise 58. Now only the batches that were cut are marked
(`a_batch_is_still_stored_though_a_seal_lacks_a_later_one`).

The rest was only read. The index is rebuilt from the batches when a snapshot is restored, and every change of a batch's offsets goes through the two functions that also change the index, so `apply` stays deterministic.
It has at most `FinishBatch::CHUNKS_MAX` entries for a batch, which go when the batch expires. An ordinary power cut or second seal keeps every acknowledged offset, and so marks nothing.

A second independent review marked a batch up to four times from a count of 0, and then had up to three further losses, a restart from a snapshot and a trim. The batch stayed lost (`a_lost_batch_stays_lost…`, which fails if the mark adds one).
By reading, every entry of the index has its batch, so the look-up in `note_cut_batches` can't panic.
