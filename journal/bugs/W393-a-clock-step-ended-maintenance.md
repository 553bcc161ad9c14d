# W393: A clock's step ended a server's maintenance

- **Found by** an independent test of stepped clocks.
- **How it showed.** The server was put back in service early.
- **Cause.** The end was a time of day.
- **Fix.** At level 2 the catalog records the end in the cluster's uptime.
- **Cost.** Time without a leader lengthens a maintenance. Its length still depends on the operator's clock agreeing with the leader's when it begins.
- **Test.** `a_step_of_the_clock_neither_ends_a_maintenance_nor_lengthens_it`.
