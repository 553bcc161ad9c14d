# L180: A read from an offset in the gap after a reopened seal dropped a resent record

## How it showed

An independent check found it by reading, before any release had it. A power cut left "c" on one disk, the lease was sealed without that disk, and the writer had "c" acknowledged in the next lease.
A program read up to offset 4096, in the gap between the leases. The disk then returned, and the program read on from 4096. Neither read gave "c", or an error.

## Cause

A look-back ignores the frames that were [put back](../reopening-a-seal.md) before its reader's start, since whoever read up to there may not have seen them. But it did so only if the reader began in a later lease.

## Fix

It now ignores them if the reader began anywhere past their end.

An offset among those frames is left as it was. No reader gives one out before the reopening, whereas a read of the last records can start at one afterwards. Ignoring the earlier frames would give that reader their resent copies out of order.
So a program that makes up such an offset, and reads up to it before the reopening and on from it afterwards, still misses those copies. The client guide states that limit.

## Test

    cargo test --workspace --test stories adjacent_ranges_of_offsets
