# H1200: A writer that had given up asked the leader for ever

**Found by** one of the simulator's 3,200 plain seeds, which never ended. No release had it.

**How it showed.** A thread of the client spun in `ask_leader`, with no await that could yield.

**Cause.** A writer gave up on its records while their resend was in flight, and the primary's refusal came afterwards. That made it a late writer with nothing outstanding. Each finding is applied to one outstanding record, so none was applied, and the writer stayed late.

**Fix.** A writer with no records isn't late. `a_writer_that_has_given_up_asks_nothing_when_its_resend_is_refused` holds it to that.
