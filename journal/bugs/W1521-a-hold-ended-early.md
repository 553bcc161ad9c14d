# W1521: A move or an election cut short the readers' time to catch up

- **Found by** an independent test of [retention's holds](../catching-up-after-a-wait.md), before they were released. After a wait of 70 s for a seal, a file was moved to a directory with the same limits. `mv` asked nothing, the whole backlog went 10 s later, and a cursor stopped with `Trimmed`. On 0.4.0 it got every record. Likewise, an election while a due chunk's servers were down left readers only the part of the wait that came after it.
- **Cause.** A hold compared the node that had the rule, as well as the limits. And a new leader dated a wait for servers before it had read what the last one logged.
- **Fix.** A hold compares only the limits, and a wait goes on from what was logged. That is at least half of the wait before the election, and logging it more often would cost an entry every few seconds.
- **Tests.** `a_move_to_the_same_limits_ends_no_hold` and `a_wait_for_servers_goes_on_through_an_election`.
