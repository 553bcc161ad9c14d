# W890: A refused seek left a consumer, which reported a false loss

**Found by** an independent test of the core.

**How it showed.** `consumer seek --create` to a trimmed number failed, but left a consumer at number 0, which counted as overtaken.

**Cause.** The client made the consumer at 0 and then moved it, and returned the move's error as if nothing had changed.

**Fix.** The client checks the number first, by the catalog's own rule. It then makes the consumer and moves it, and a failure of the move is `Unknown`. Making it at its place in one change caused [W961](W961-a-consumer-made-by-a-seek-stopped.md). A creation that gets no answer is `Unknown` too.

**Cost.** Two more queries for a seek that creates.

**Test.** `a_refused_seek_makes_no_consumer`.
