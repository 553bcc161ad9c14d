# H891: A follower that started while a seal waited gave up

**Found by** an independent test of the core.

**How it showed.** After a power cut with one server 40 s late, `tail -f` exited after 30 s with no warning, unless it had an offset or a number to start at.

**Cause.** The search for a time, the last records or the last number had a bounded reader's limit, and callers got their `SealWatch` only afterwards.

**Fix.** While a follower is being opened, a wait for a seal has no limit, and `tail` and Python warn of it. Opening again after each failure would have moved the start of `tail -f` past the records that were appended meanwhile.

**Cost.** Opening a follower can take as long as the seal does. Other failures keep their limit, and the gateway still ends a request whose start it can't find within its `--timeout`. By number, the last records were those at the wait's end, until W990 was fixed.

**Test.** `followers_that_start_while_a_seal_waits_outlast_it`, and `test_followers_say_that_they_are_waiting_for_a_seal_to_find_their_start`.
