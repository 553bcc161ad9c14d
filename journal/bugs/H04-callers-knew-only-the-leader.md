# H4: Servers and clients that had met only the leader never found the next

## How it showed

Two of three coordinators were replaced at new addresses, and then the third, which had led throughout, died. No chunkserver found the new leader.
Likewise, a client that was given only the leader's address failed for good when that member died.

## Cause

A caller learned of other members only from a follower's `NotLeader` refusal. One that the leader had always answered knew only the addresses that it was given.

## Fix

Each heartbeat's reply has the members' addresses. From its first call on, a client has a task that asks for them every five seconds with the new request `GetMembers`,
even while it is idle. If the member that it asks no longer leads, it tries the others, so an idle client also follows the leader.

## Test

`cargo test -p tallyfs-coordinator-client --test find_leader`, `python -m pytest testing/interop -k "next_leader or one_coordinator"`, and the probe `unmet_members`.

## Cost

A heartbeat's reply is longer by the addresses. The protocol has one more request, method 807, which anyone may make, as anyone could already get the addresses from a follower. The leader answers it from
memory: 600 times a second for 3,000 clients. Its CPU time was not measured apart.

## What is left

A caller never forgets an address, so a removed coordinator still costs it one failed attempt in each search for a leader. A process that starts
after every address in its configuration has been retired can't find the cluster, so the runbook still says to update the configuration files.

## Review

An independent review read the fix, and ran the tests of `find_leader`. It found no fault. A retired address that another cluster takes over is refused by the handshake, which it checked only by reading.
