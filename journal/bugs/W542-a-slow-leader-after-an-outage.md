# W542: After an outage, a slow leader stamped new records as old

- **Found by** an independent test of whole-system histories.
- **How it showed.** `--since` missed records that were appended after the restart.
- **Cause.** The leader's clock was compared only with the log's time, which is as old as the outage, and heartbeats gave out that time during the first poll.
- **Fix.** A majority also outvotes a leader that is ahead of the log. A server whose clock is ahead gets no time during the first poll, so it keeps its estimate, or its frames go by the next stamp. Giving it its own clock would have let one fast server spoil stamps at every election.
- **Test.** `a_slow_leader_stamps_no_record_early_after_an_outage`.
- **Cost.** After such a restart, the first second's records may have no time of their own.
