# H14: A primary's memory grew with its leases, past its limit

## How it showed

In the simulator, 600 writers flooded 600 files on three servers with slow disks. One server held 97 MiB of appends against its limit of 32.

## Cause

Each lease was guaranteed 1/128 of the limit, however many leases there were, and a lease that held nothing was never made to wait.

## Fix

Once a server's leases hold one and a half times the limit between them, none is given more (`chunkserver/src/credits.rs`). As memory is freed, the lease that holds least goes
first, and among equals the one that has waited longest. The secondaries' queue is shared by disks, which are few, so it keeps its guarantee as it was.

## Test

`cargo test -p tallyfs-sim --test primary_memory`, and `cargo test -p tallyfs-chunkserver --lib many_holders`.

## Cost

While so many leases are flooded or stuck that they reach the ceiling, a quiet file's append waits its turn behind them, where it used to be taken at once. Speed was not
measured. No format changed.

## Review

An independent review read the ledger for a lost wake-up at the ceiling, and found none: every release of credit serves the line. It ran nothing for this fix.
