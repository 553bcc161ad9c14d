# H611: before finalizing, one failure during a drain blocks changes (open)

- **Found by** an independent test of the core's fixes.
- **How it showed.** Two of five servers at level 1 were draining, and still ran. One other stopped, and `mkdir` exited 5.
- **Cause.** Since [H390](H390-drained-servers-stay-witnesses.md), the panel shrinks to three, and a change still needs three witnesses.
- **What is left.** No fix has been tried. A change could count draining servers towards its three, provided that two of those that stay have saved it.
- **Test.** `changes_go_on_with_one_server_down_during_drains_before_the_upgrade_is_finalized` is marked.
