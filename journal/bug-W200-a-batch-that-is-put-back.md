# W200: A numbered batch that is cut off, retried and put back is stored twice

## How it showed

It was found by reading, while [reopening a seal](reopening-a-seal.md) was designed. A seal from old images cuts off an acknowledged batch, and its shipper sends it again. A late disk then puts the first copy back, and readers get both.

## Cause

The seal marks the batch as lost (S23), so its retry is appended under a new writer. Readers know a copy only by its writer and sequence. A reopening doesn't take the mark off, so a retry that comes after it is stored again too.

## Why it is open

The retry could keep the first writer and sequence. But the gateway may have sent later batches under that writer, and the retry would then follow them, which breaks the writer's order (S8) and stops readers with `OutOfOrder` if the first copy never returns.
Holding the retry until no disk can return might hold it for ever.

## Test

```sh
cargo test --workspace --test coordinator a_batch_that_is_cut_retried_and_put_back
```

It runs on the catalog alone, and is expected to fail.
