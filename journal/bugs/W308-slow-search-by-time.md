# W308: A slow search by time answered with the first record

**Found by** an independent test of Kafka's port.

**How it showed.** With the coordinators paused for 12 s, every search gave offset 0.

**Cause.** After 10 s, a search took whichever record came next.

**Fix.** A search goes on until it has the answer, or fails with `REQUEST_TIMED_OUT` after 60 s.

**Cost.** A search that must scan for over 60 s never succeeds.

**Test.** `a_search_by_time_that_waits_for_a_leader_still_gives_the_right_answer`.
