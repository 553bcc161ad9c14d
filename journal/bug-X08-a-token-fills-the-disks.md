# X8: One token can fill every disk (open)

## How it showed

A token that could append under one directory went on until the cluster was full. Another token's append to its own file then failed.

## Cause

Quotas count names, leases and chunks, and not bytes. SECURITY.md counts denying service to other credentials as a vulnerability.

## Fix

It needs a quota on bytes, which is a new feature, and has not been built.

## Test

```sh
cargo test --workspace --test ended_tokens leaves_room
```

It is marked as expected to fail.

## Cost

A full cluster loses nothing, and serves reads. The remedy is to revoke the token and purge its files.
