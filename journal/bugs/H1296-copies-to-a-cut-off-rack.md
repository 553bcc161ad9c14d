# H1296: Copies went to a rack that was cut off, and never to a server under maintenance

- **Found by** an independent test of the core. With one rack of three cut off from the other racks' servers, up to half of the files couldn't be read beyond the failover. With one server of four under maintenance and another dead, none could be read by number.
- **Cause.** A copy always went to the rack that its chunk wasn't in, and remembered only its last failed target. And leases fall back on servers under maintenance, but seals' copies didn't.
- **Fix.** After two failures, every second try of a seal or a repair keeps to the holders' racks, and the chunk is spread later. A seal's last resort includes running servers under maintenance.
- **Not chosen.** Having the check of reach need a peer in another rack would count both sides of a cut between two racks as down.
- **What is left.** `status` doesn't name such a rack. Pieces, the copies of skipped leases, and new leases between two racks that are cut apart still prefer it.
- **Tests.** `seals_and_repair_do_without_a_rack_that_only_the_leader_can_reach`, `a_running_server_under_maintenance_takes_a_seals_third_copy_if_no_other_can`.
