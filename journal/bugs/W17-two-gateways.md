# W17: Two gateways didn't keep one shipper's batches in order on a wide file

## How it showed

A shipper sent four batches to two gateways in turn, each after the last one's 200, on a file with two leases. They were read in another order.

## Cause

Each gateway had its own writer for the shipper, and the two writers could be in different leases. Only one writer's records are in order on a wide file.

## Fix

A file has 16 hash buckets, and a gateway puts each shipper in one by its name, or else by its address. The catalog records which buckets each lease has, and a writer of a bucket is offered only that lease.
Whenever leases are granted, they share out the buckets that no current lease has. A bucket's last lease has ended by then, and so precedes its next. That is the condition under which one writer may move (W2), so the bucket's
records have the order of one writer's. If a bucket's lease has lapsed with no successor, its next writer is granted a lease, as a writer from that lease would be. Kinesis and Pravega give each shard a range of keys in the same way.

Gateways need know nothing of each other or of their own past, so this replaces [the barrier](W908-gateway-restart-reorders.md) that a restarted gateway used to wait for.

We considered a barrier whenever a gateway gets batch N without having stored N-1. That does nothing for shippers that can't count, such as syslog-ng, and behind a round-robin balancer it would move all the file's leases for every batch.

## Test

```sh
python -m pytest testing/interop -k 'through_two_gateways or across_restarts_of_its_gateway'
cargo test --workspace --test buckets
cargo test --workspace --test catalog a_wide_file_keeps_its_rules
```

The first failed before the fix. The second sends each bucket's records through three clients while the file is split, merged and failed over. The third checks after every random command that each bucket has moved only to a lease that its last one precedes.

## Cost

- `AwaitBucketLease` replaces `AwaitBarrier`, and each lease in the catalog has two more bytes.
- A gateway asks for a lease's successors once for each bucket in use, and not once for each lease. So a hand-over or a failover of a file with many shippers costs up to 16 calls from each token of each gateway, where it cost one.
  The client's limit on the bytes in flight to a lease is also for each bucket.
- Shippers spread over at most 16 of a file's leases, where each token's could use 16. They follow their buckets, and not the weights of the offers. A split divides a lease's buckets evenly, whatever their loads.
- A shipper waits for the failover of its bucket's lease, even if it is new and the file has others.

The effect on speed was not measured.

## Review

An independent review had a third of the writers in the simulator's random runs keep to one of three buckets, and the checker require that each bucket moves only to a lease that its last one precedes. 400 new seeds passed. On real processes, eight shippers that alternated between two gateways kept their order through a widening, a restore and `width --max 1`.
It read what a hostile token can do with `AwaitBucketLease`. Any byte names one of the 16 buckets, and a grant needs a bucket that is in no lease, so there are no more grants than leases have ended, each within the token's quota.
