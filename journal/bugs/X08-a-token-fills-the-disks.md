# X8: One token can fill every disk

## How it showed

A token that could append under one directory went on until the cluster was full. Another token's append to its own file then failed.

## Cause

Quotas count names, leases and chunks, and not bytes. SECURITY.md counts denying service to other credentials as a vulnerability.

## Fix

[A quota on bytes](../quotas-on-bytes.md) limits each token of a new cluster to half of its capacity.

## Test

```sh
cargo test --workspace --test stories leaves_room
```

It was marked as expected to fail, and now passes unchanged.

## Cost

A cluster that does all its work under one token must raise that quota before it is half full. An upgraded cluster has no limit until its operator sets one.
