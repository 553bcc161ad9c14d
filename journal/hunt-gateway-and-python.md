# A hunt in the gateway and the Python package

It followed the fixes for [W33](bugs/W33-a-retry-at-another-gateway.md) and [W20](bugs/W20-ctrl-c-in-a-scan.md), and was made by their author.

## What was run

On real processes, six shippers sent numbered batches of up to 17,000 records or 1.4 MB to three gateways at random, with timeouts as short as 5 ms, and sent some again after a 200. A follower, a follower in offset order and a poller each resumed from its cursor at any gateway.
Gateways were killed and paused, servers and coordinators were killed, servers were paused, and the file was widened and narrowed. Every reader had to get each shipper's records once and in order, and sampled offsets from the replies had to hold their records.
Three runs of a minute passed, with a million records each. So did two runs of 100 s in which one consumer trimmed to its own cursor, with a resend window of 10 s.

## What was only read

The gateway's sessions, quotas, statuses and connections, and Python's appender and reader.

## What was found

- In the first draft of W33's fix, a batch whose first part had been forgotten got that part appended after the rest. It was fixed before it landed.
- A scan that was read on Python's main thread failed at every wait of half a second, once the program had caught a Ctrl-C. It is fixed with W20.
