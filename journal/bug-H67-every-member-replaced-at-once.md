# H67: A client is left behind if every coordinator is replaced within seconds (open)

## How it showed

A script moved all three coordinators to new addresses in a few seconds, and stopped each as soon as `member remove` had said that it could. A running writer failed with "can't reach" when its lease next ended, and a follower stopped getting records. No acknowledged record was lost.

## Cause

A client asks for the members about every 5 s, and can ask only those that it knows. Chunkservers learn them from every heartbeat, and one of those was left behind too when a lone coordinator was replaced within half a second.

## Fix

None was built. The guide now says to wait. `member remove` could wait until some staying member is old enough for clients to know it, or a client that reaches no coordinator could ask its chunkservers for their addresses. Only the second would help a client that was paused.

## Test

    python -m pytest testing/interop -k between_two_of_its_looks    # expected to fail
