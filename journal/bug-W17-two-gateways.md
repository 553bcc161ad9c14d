# W17: Two gateways don't keep one shipper's batches in order on a wide file (open)

## How it showed

A shipper sent four batches to two gateways in turn, each after the last one's 200, on a file with two leases. They were read in another order.

## Cause

Each gateway has its own writer for the shipper, and the two writers may be in different leases. Only one writer's records are in order on a wide file.

## Fix

There is none. A gateway can't know that a shipper's last batch went through another gateway, so it would need a [barrier](bug-W08-gateway-restart-reorders.md) before every batch. In a run of the barrier, a token could pass one every 4 s on a file of 8 leases.
A real fix needs shippers to pass a position from one reply to the next request, which the shippers that the gateway is for can't do.

## Test

```sh
python -m pytest testing/interop -k through_two_gateways
```

It is marked as expected to fail.

## Cost

The load balancer has to hash `Tallyfs-Producer` or the client's address, or the file has to be kept narrow with `tallyfs width --max 1`.
