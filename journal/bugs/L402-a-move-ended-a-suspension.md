# L402: `mv` ended a suspension without asking

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a restore, a file was moved from a suspended retention rule to an equal one that had been set since. `mv` didn't ask, and 120 of 201 records went.
- **Cause.** The preview compared the two rules' limits, and not whether they were in force. So did `undelete`'s test of whether as much is kept as before.
- **Fix.** Both previews count it as a new rule if fewer suspended rules govern the node afterwards. A move that stays under a suspended rule still doesn't ask.
- **Cost.** None.
- **Test.** `leaving_a_suspended_rule_for_an_equal_one_in_force_is_previewed_as_a_drop`.
