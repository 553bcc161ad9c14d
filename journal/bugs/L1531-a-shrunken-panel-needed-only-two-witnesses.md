# L1531: A panel that failures had shrunk needed only two witnesses

- **Found by** an independent test of [the balanced panel](../a-balanced-panel.md), before any release had it.
- **How it showed.** On real processes, three of five servers stopped one after another, and the last took a coordinator with it. A `mkdir` was confirmed. The two remaining machines, each with a server and a coordinator, then went back to images.
  With every node running again, the directory was gone and there was no alarm. 0.4.0 doesn't confirm that change.
- **Cause.** Failed members left the panel until it had three, and a panel of three needs two witnesses.
- **Fix.** With five servers or more that aren't being drained, a change needs at least three witnesses, and failures shrink the panel to no fewer than four.
- **Test.** `servers_that_fail_one_after_another_leave_the_panel_but_a_change_keeps_three_witnesses`.
- **Cost.** Such a cluster confirms no change while only two servers run, as in 0.4.0. It couldn't append then anyway.
