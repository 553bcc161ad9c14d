# W1480: A start at the end was noted only after a wait for the leader

- **Found by** an independent test of [W1341](W1341-a-start-at-the-end-skipped-records.md)'s fix.
- **How it showed.** With the leader paused for 2 s, `consumer seek --to-end` and a secured gateway's `last=0&follow=true` passed all that was appended during the pause, with no error. `tail -f` passed nothing.
- **Cause.** Both noted the moment of asking after a call to the leader. The command first connects, and the gateway first checks the token.
- **Fix.** They note the moment before those calls.
- **Test.** `test_a_seek_and_a_gateways_follower_that_wait_for_the_leader_skip_nothing`.
- **Cost.** A start goes by stamps if those calls use up its 50 ms.
