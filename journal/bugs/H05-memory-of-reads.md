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

## Review

An independent review found the same fault in requests. A short append that waited on its primary was charged for its own length, but kept its connection's buffer of 16 to 80 KiB.
A request's payload is now copied if it is shorter than 16 KiB. The cost of that copy was not measured, and neither was how far a real server could have been made to grow.
`cargo test --workspace --test calls short_payload` failed before this change.

It also added `a_short_reply_keeps_no_more_than_its_own_bytes`, for replies from the cache, the log and a replica's file, which fails if the store's copy is taken out.
It read the paths of tails, copies, seals, drains and the gateway, and found no other fault. A drain and a seal's pass over the log still keep slices, but each of one segment at a time.

A second independent review read the copying of short payloads (aedb7bb), and found no fault. It ran nothing.
