# H611: before finalizing, one failure during a drain blocked changes

- **Found by** an independent test of the core's fixes.
- **How it showed.** Two of five servers at level 1 were draining, and still ran. One other stopped, and `mkdir` exited 5.
- **Cause.** Since [H390](H390-drained-servers-stay-witnesses.md), the panel shrank to three, and a change still needed three witnesses.
- **Fix.** Draining servers are asked too. An old catalog's panel has the staying servers and any of the draining ones, and the worst case is that it has just those that haven't saved the change. So a change needs as many witnesses as that panel does.
- **Rejected.** Counting any draining server as the third witness is unsafe. With three draining, a catalog from after the first drain would pass its check on the other two and one that stays.
- **Cost.** Below level 2, a small cluster's draining servers sync for each change.
- **Tests.** `changes_go_on_with_one_server_down_during_drains_before_the_upgrade_is_finalized` failed before the fix. `one_of_three_draining_servers_does_not_stand_in_for_a_witness` and `a_change_after_drains_is_witnessed_by_every_earlier_panel` guard it.
