# W200: A numbered batch that is cut off, retried and put back is stored twice

## How it showed

It was found by reading, while [reopening a seal](../reopening-a-seal.md) was designed. A seal from old images cuts off an acknowledged batch, and its shipper sends it again. A late disk then puts the first copy back, and readers get both.

## Cause

The seal marks the batch as lost (S23), so its retry is appended under a new writer. Readers know a copy only by its writer and sequence. A reopening doesn't take the mark off, so a retry that comes after it is stored again too.

## Fix

A reopening clears the mark of each batch that it makes whole. A retry that comes earlier keeps its sequence numbers, and gets a substitute writer that sends nothing else. The file notes the first copy's offsets, since the disk may return long after the claim has expired.
The amendment hands that note to readers, which take the first copy's frames for the substitute's. The ordinary duplicate filter does the rest, so nobody has to know whether the retry was stored.
The next part's id still follows from the original writer, so every part of a long batch finds its own first copy.

| Rejected | Why |
|---|---|
| The retry keeps the first writer | The gateway may have sent later batches under it. The retry would follow them, which breaks the writer's order (S8) |
| Hold the retry until no disk can return | That may be for ever |
| Readers drop the first copy of a retried batch | A retry that is claimed and never stored then loses an acknowledged batch, and the catalog can't tell which retries were stored |

A reader that got records before the cut, or a part that the seal kept, still gets those again from the retry. No reopening is involved in that, and the gateway's guide lists it.

## Test

```sh
cargo test --workspace --test coordinator a_batch_that_is_cut_retried_and_put_back
cargo test --workspace --test stories reopened_seals::a_batch
```
