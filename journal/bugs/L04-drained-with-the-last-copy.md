# L4: A server was called drained while it held the last copy

## How it showed

A lease's three servers lost power, and two came back. `server drain` called each of those drained at once, and `server forget` said that it had 0 replicas. After the operator had wiped them, as the runbook says, all the lease's records were gone.

## Cause

A server's replicas were counted from the chunk table's rows, and its leases by its present process. Neither count had the unsealed leases of an earlier process, or the stale replicas that a provisional seal keeps (S13).

## Fix

`Catalog::holdings` is now the one count of what the cluster needs a server for, and includes both. The drain, `server list`, the warning of `server forget` and the alarm for a server that is down all use it.
A drain says which file's seal it is waiting for, and which disks that seal needs. `server maintain` still waits only for the leases that the running process can hand over, since stopping a server destroys nothing.

## Test

    cargo test -p tallyfs-sim --test operators is_not_drained
    cargo test -p tallyfs --test e2e -- retiring_servers a_drain_a_warning
    python -m pytest testing/interop -k last_copy_of_a_lease
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes last_drain

## Cost

A drain now waits for as long as such a seal does, which may be until another server returns or is forgotten. `status` and `server list` walk the leases that have ended and the provisional seals; the time was not measured.
The reply to `ListServers` has two more fields.

## Review

An independent review read `Catalog::holdings` and the commands that use it, and ran the tests above. It found no replica that the count leaves out.
