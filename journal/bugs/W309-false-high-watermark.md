# W309: A fetch gave a false end

**Found by** an independent test of Kafka's port.

**How it showed.** A consumer that had paused was given a high watermark of 2,353 for 20,001 records. A gateway without chunkservers gave its old one for as long as it was cut off.

**Cause.** A feed looked the end up once, and again only after a fetch had found it behind. It answered with -1 before that.

**Fix.** A full feed looks the end up every second, and any other about every 10 s. While the end is unknown or its look-up is overdue, a fetch that would seem to reach it gets `NOT_LEADER_OR_FOLLOWER`. The watermark can still be as old as those intervals.

**Cost.** One look-up about every 10 s for each idle feed. A consumer waits for its last batches while the end can't be found.

**Test.** `a_gateway_that_reaches_no_chunkserver_stops_giving_its_old_end`.
