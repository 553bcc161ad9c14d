# W31: A filling cluster's `status` didn't mention space

## How it showed

In 5 of 13 runs of [an independent check](../independent-check.md) that filled the disks, `status` said that leases keep failing, and not that the cluster was out of space.

## Cause

Space was mentioned only once fewer than three servers had any. Until then, each disk that filled up ended its leases, and `status` showed only those failovers, or nothing.

## Fix

`status` counts the disks that are too full for new leases. That is a notice, and while leases keep failing it is a warning that comes before that one.

## Test

```sh
cargo test --workspace --test cluster while_a_cluster_fills
```

The test fills six servers one after another. It causes too few failovers for the warning, so it checks only the notice and the outage. The independent check's 13 runs were not made again.

## Cost

`status` looks at each disk's last report once more. The count lags the disks by a heartbeat.

## Review

An independent review read the fix, and found no fault. It made no attack of its own.
