# H150: Two servers with one address kept replacing each other

## How it showed

A new server was started with a copy of another's configuration. There were over 200 failovers in 30 s, and neither an alarm nor a log named the clash. With a copied disk too, as when a VM is cloned, `status` stayed healthy.

## Cause

A new incarnation at a known address was taken for a restart. The displaced process was told to register again, and was taken for another. Each time, a server with other disks made the first one's count as destroyed.

## Fix

The leader pings the address, and the reply names the incarnation that is there. `AddressClaim::verdict` in `service/clones.rs` has the rule.

| Option | Why or why not |
|---|---|
| Wait until the registered process has missed its heartbeats | Every restart would take 3 s longer, and a twin would get in whenever the original paused |
| Let the newcomer in, and undo that if the first process returns | It costs two rounds of failovers, and a good disk counts as destroyed in between |
| Have a server call its own address before it registers | That fails behind a NAT without hairpinning, and always succeeds on a cloned VM |
| **Have the leader call the address** | Chosen. A restart costs one handshake more |

One IP address on two machines may lead to either, so the second option is kept as a backstop. A process that returns, and answers at the address, gets it back, and the other stays out from then on.
The leader keeps that in memory. After an election there can be one more exchange, unless the disk was copied too, which the catalog records.

## Test

    cargo test --workspace --test stories shared_addresses

The simulator's random runs also start twins, and copies of disks at other addresses, while the original is paused or cut off.

## Cost

In simulated time, a server rejoins 30 ms after a crash, where it took 26, and 20 ms after a power cut, as before.
A server that the leader can't reach rejoins only once its last process has been missed, which takes 3 s. If all its disks are new, it doesn't join until it can be reached.
