# H67: A client was left behind if every coordinator was replaced within seconds

## How it showed

A script moved all three coordinators to new addresses in a few seconds, and stopped each as soon as `member remove` had said that it could. A running writer failed with "can't reach" when its lease next ended, and a follower stopped getting records. No acknowledged record was lost.

## Cause

A client asks for the members about every 5 s, and could ask only those that it knew. Chunkservers learn them from every heartbeat, and one of those was left behind too when a lone coordinator was replaced within half a second.

## Fix

A caller that has found no leader for 3 s asks chunkservers for the members, one every 2 s (`coordinator-client/src/servers.rs`). A client remembers the last eight that it has appended to or read from, and a chunkserver its last eight peers.
That helps a caller that was paused or cut off, but not one that has met no chunkserver. So `member remove` also waits while the member is the only running one that didn't join in the last 15 s.

## Test

    python -m pytest testing/interop/test_procedures.py -k every_member_is

Both tests failed before the fix.

## Cost

Such a removal takes up to 15 s longer. While there is no leader, each caller opens a connection to a chunkserver every 2 s. A member's status has one more field.

## What is left

A caller has to be restarted with the new addresses if it was out of touch for the whole replacement and knows no running chunkserver, since then it knows nobody who is left.
The wait is the command's, so a program that sends `RemoveMember` itself doesn't get it.

## Review

An independent review ran the first test on a secured cluster too, with a writer that has only a token. The rest it only read.
A caller sends a chunkserver no token, and checks its certificate and its cluster. It sends its token to a named address only once that has shown a coordinator's certificate. So no stranger, tenant or other cluster can redirect it, and a stale list only adds addresses to try.
A stolen chunkserver could name enough dead addresses to keep a caller from its leader, but [the threat model](../../docs/security.md#threat-model) already lets one stop the cluster.
