# W333: A secured cluster was called unreachable after a restart

- **Found by** an independent test of recorded histories.
- **How it showed.** Commands exited 4 with a leader elected.
- **Cause.** A token's first call waits for the check of history, and `reach` took that for silence.
- **Fix.** After half its time, `reach` also asks for the level, which any node gives at once.
- **Cost.** A revoked token may then be refused only at the next call.
- **Test.** `a_leader_that_is_checking_its_history_is_not_called_unreachable`. It fails without the fix. Its first form didn't, since the leader missed its servers and sent a refusal before the client gave up.
