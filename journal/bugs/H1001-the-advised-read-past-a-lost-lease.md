# H1001: The read that a lost lease's alarm advised stopped at a resent record

- **Found by** an independent test of the operator's tools.
- **How it showed.** A lease's three servers were lost while records were in flight. The advised `cat --from N` waited 33 s, and exited 3 with none of 974 records.
- **Cause.** Those records are resent to the next lease, and a strict reader waits to look for their first copies in the lease before (S16). The alarm advised a strict read.
- **Fix.** The alarm advises `--from N --allow-repeats`, and says what that may repeat. It does so for any lease that can't be sealed, since the reader waits for each alike.
- **Not chosen.** Telling readers that the lease is lost. That needs a new message, and a strict read from an offset would still have to stop, with `MayRepeat`, because an earlier read may have given the first copy (W720).
  So a bare `--from` still fails with `Unfinalized`, whose text names `--allow-repeats` as well as trying again.
- **Cost.** The advised read may repeat a record that was read from the lease before it was lost.
- **Test.** `the_read_that_a_lost_leases_alarm_advises_gives_a_record_that_was_in_flight` fails without the fix.
