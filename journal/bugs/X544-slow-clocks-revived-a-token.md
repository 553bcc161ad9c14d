# X544: Slow clocks revived an expired token

- **Found by** an independent test of whole-system histories.
- **How it showed.** It was a lead from reading the code. In the simulator, an expired token worked again once every clock had been set back.
- **Cause.** Tokens expire by the cluster's time, which followed the clocks back. Requests were also checked by the later of the wall clock and the log's last entry, which can be 30 s old.
- **Fix.** The time doesn't go back over a settled time, and the leader checks every request by it.
- **Test.** `slow_clocks_neither_revive_a_token_nor_lengthen_its_life`.
- **Cost.** The leader takes one more lock for each request that has a token.
