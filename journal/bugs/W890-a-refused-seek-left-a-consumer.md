# W890: A refused seek left a consumer, which reported a false loss

**Found by** an independent test of the core.

**How it showed.** `consumer seek --create` to a trimmed number failed, but left a consumer at number 0, which counted as overtaken.

**Cause.** The client made the consumer at 0 and then moved it, and returned the move's error as if nothing had changed.

**Fix.** The client checks the number first, by the catalog's own rule. At level 2 one change then makes the consumer at its place. At level 1 it still takes two, so a failure of the second is `Unknown`. So is a creation that gets no answer.

**Cost.** Two more queries for a seek that creates, and one log entry fewer at level 2.

**Test.** `a_refused_seek_makes_no_consumer`.
