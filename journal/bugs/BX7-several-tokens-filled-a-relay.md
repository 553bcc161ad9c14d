# BX7: Several tokens together held up all calls that a follower relayed

**Found by** a review of the journal.

**How it showed.** Eight tokens each had their 4 MiB of long polls out through one follower. None of a ninth token's calls reached the leader until those were answered.

**Cause.** All relayed calls shared one connection, and the leader stops reading a connection that has 9 MiB of calls in flight.

**Fix.** A follower puts at most 8 MiB on one connection, and opens another when all are full. The leader then sees every call, and shares its time between tokens as it does for direct ones.

**Cost.** One more connection to the leader for each 8 MiB that is in flight. The leader holds as many relayed calls as its followers' own budgets admit.

**Test.** `the_floods_of_several_tokens_hold_nobody_else_up`, which fails without the fix.
