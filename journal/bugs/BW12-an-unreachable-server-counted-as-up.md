# BW12: In a large cluster, an unreachable idle server counted as up for minutes

**Found by** a review of the journal.

**How it showed.** Among 4,000 servers, an idle one behind a firewall or a wrong MTU could count as up for 200 s, while `status` was healthy. In the simulator, none of 20 such servers among 500 was found in 23 s.

**Cause.** The leader began at most 20 [checks](../reachability.md) a second, since each costs it a new connection. After an election, a server that had failed its first check also waited for its second behind all that had had none.

**Fix.** Beyond 200 servers, the rest are screened: one peer tries many of them, on one connection from the leader, so that each is tried every 10 s. One that the peer misses gets the usual check, so a single faulty peer still condemns nobody.
A server that has just begun to fail is checked ahead of the others. No message is new, so this applies at every level.

**Cost.** By arithmetic, 4,000 servers cost the leader 400 calls, 20 more handshakes and 8 MB a second. That size wasn't run. A leader that is 250 ms behind screens nobody, so as not to add to its load.
The leader still confirms only 20 suspects a second, so of hundreds that fail together the last count as down later.

**Test.** `an_idle_server_behind_a_firewall_is_soon_found_among_hundreds`, which fails without the fix.
