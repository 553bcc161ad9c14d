# W260: Copies of two running replicas let a lease be skipped before it had run out

## How it showed

An independent check of S12 found it in the simulator. It was never released.

A lease's three servers and a writer are cut off from the coordinators. Copies of the primary and of one secondary start at the same addresses on the other side, as a hypervisor's failover would start them.
A second later the leader granted the next lease, while the old one went on acknowledging appends for the rest of its ten seconds. So a file of width 1 had two primaries, and its records weren't in the order of their acknowledgements.
By the same reasoning, the old primary could tell a reader that the file had ended, and a removal could return while the file still took appends.

## Cause

The leader took the primary for stopped once new processes had the addresses and disks of the primary and of one more replica. The second replica was meant to rule out a copy, but the two aren't independent: what copies one machine copies its neighbours.

## Options

| The lease needn't run out once | Outcome |
|---|---|
| The primary and one more have restarted | The bug |
| **All three have restarted** | Chosen. It is safe if any one of the three really stopped, since every acknowledgement and every read needs a reply from each. No heartbeat, pause or election enters into that argument. S10 already lets those three disks seal at once, so the rule trusts nothing new |
| Never, as in 0.1.0 | No safer, for that same reason. Writers would wait while the disks read their chunks back |

## The cost

After a power cut, a lease with a dead secondary now has to run out, as one with a dead primary always did. That delays more files by up to 10 s, but the site's longest stall is the same.

## The limit

Copies of all three running servers, at their addresses, look exactly like a power cut, in 0.1.0 too. Closing that would add ten seconds to every restart of a lease's three servers.
The copies seal the lease at once, and what the originals acknowledge afterwards is missing until one of them returns. The check of the promises found that two copies do the same after 15 s, since two disks may then seal without the third.

## Tests

    cargo test --workspace --test stories replaced_machines

The two stories with two copies failed in the checker `one_primary` before the fix. One has an election between the cut and the copies' registration. The third story shows the limit, and that the records come back.

[W301](W301-a-clone-beside-blank-machines.md) has since narrowed that limit to three copies, and ended the second lease.
