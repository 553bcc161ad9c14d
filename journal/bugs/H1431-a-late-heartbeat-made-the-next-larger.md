# H1431: A late heartbeat made the next one larger

- **Found by** an independent test of the cluster at its limits, with [H1430](H1430-a-slow-leader-kept-leading.md).
- **How it showed.** Live servers logged that they were out of touch, the leader's profile was full of whole lists of leases, and appends stopped once the leases had run out.
- **Cause.** A server gave up on a reply after 1 s, and forgot what it had reported. The leader kept only its last reply. So the next heartbeat reported every lease and got the whole list, and was late too.
- **Fix.** A server waits up to 10 s for a reply, and its renewals still count from when it asked (S3). It pings the leader meanwhile, so a connection that brings nothing for 1 s is closed as before, and a new leader still ends the wait. Failure reports wait in the same way.
  After an unanswered heartbeat it repeats only that one's news. The leader keeps the reply that the server last confirmed. It counts the time for which it holds a heartbeat as its own lateness, since the server sends no other meanwhile.
- **A wrong guess.** Keeping the server's record of its reports at first lost a case. A whole list is also how the leader asks for all reports again, and on an idle log a lost one looked as if it had arrived. The leader now repeats it until the log has moved.
- **Cost.** There are up to four pings a second from each waiting call. A leader of 0.4.0 that holds a heartbeat for 3 s with no other sign of lateness calls the waiting server missing, and doesn't repeat a lost whole list on an idle log.
- **Test.** `servers_wait_for_late_replies_and_are_not_called_missing_meanwhile`, `lost_replies_cost_only_a_longer_list_of_changes` and `progress_is_asked_for_again_though_the_first_reply_that_asks_is_lost` failed on the old code. `a_patient_call_waits_for_a_slow_leader_and_not_for_one_that_is_cut_off` holds the 1 s.
- **What is left.** A failure report that the leader has queued is still refused after 300 ms, and sent again.
