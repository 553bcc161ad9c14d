# H5: A read held hundreds of times its size in memory

## How it showed

Twenty readers of a 90 kB file took a chunkserver past a gigabyte. Separately, 600 unread replies of 2 KiB grew a primary by over 500 MiB.

## Cause

A read kept slices of larger buffers: those of the log's neighbouring extents, which are read together, and those of the appends in the cache.

## Fix

A read copies its pieces out of the log's buffer at the end of each turn at the disk. What the store returns for a read, a tail or a repair is always in a buffer of its own.

## Test

    cargo test --workspace --test memory
    pytest testing/interop -k short_replies

## Cost

Each byte that is read is copied once more, and twice if it lay scattered in the log. This was not measured.
