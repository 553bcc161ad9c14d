# H1450: A power cut that killed a server or two stopped a whole cluster (partly open)

- **Found by** an independent test of the promises.
- **How it showed.** After the coordinators restarted, a cluster of four with one dead server served nothing until an operator forgot it. So did a cluster of five to nine with two. Servers that failed one after another also stopped changes.
- **Cause.** A change needed only two or three witnesses, so the check of the history needed all members, or all but one. Failed members stayed on the panel.
- **Fix.** [A balanced panel](../a-balanced-panel.md), which failed members leave.
- **Test.** `a_power_cut_that_kills_a_coordinator_and_a_rack_needs_no_operator` and `a_witness_at_a_new_address_is_heard_by_each_leader` have four servers on the defaults again. `servers_that_fail_one_after_another_leave_the_panel…` is new, and [L1531](L1531-a-shrunken-panel-needed-only-two-witnesses.md) has since limited the shrinking.
- **Cost.** Changes stop after two sudden deaths among four servers, four among seven, or five members of a larger panel in four racks or more. A change waits for a slower witness. Each failure or return of a member adds two or three entries to the log.

## What is left

Three servers still wait for one, and five or six for two. So do nine or more in three racks. `a_power_cut_that_kills_two_servers_of_six_needs_no_operator` is marked for that. A panel that has shrunk to one of those sizes waits likewise.
