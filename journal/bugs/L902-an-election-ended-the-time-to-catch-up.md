# L902: An election ended readers' time to catch up

- **Found by** an independent test of the operator's tools.
- **How it showed.** A chunk's servers returned after 75 s, and the leader was restarted. Retention dropped the chunk at once, though readers had been promised 55 s.
- **Cause.** The holds of [L460](L460-retention-passed-a-chunk-out-of-reach.md) were only in the leader's memory.
- **Fix.** A new leader sees how long each file's oldest chunk had been overdue in the catalog that it inherits, and counts that as time for which retention has waited. It needs no format, so it holds at every level.
- **Cost.** Each election starts the time to catch up afresh, so elections that keep coming less than five minutes apart keep such a file from being trimmed. A rule that was lowered just before an election may wait five minutes too.
- **Test.** `an_election_does_not_end_the_time_that_readers_have_to_catch_up`.
