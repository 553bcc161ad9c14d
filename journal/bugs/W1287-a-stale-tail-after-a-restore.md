# W1287: After a restore, a dead primary's unacknowledged tail takes offsets that were acknowledged

- **Found by** an independent test of the operator's tools. `cat --at` gave a record that was never acknowledged, at the offset of one that the lost history had acknowledged.
- **Cause.** The restored lease is sealed at its longest replica, and follows that into the next chunk, which the lost history had given to a later lease.
- **The fix to try.** Have `Strays` note the chunks of later leases that the audits find, and end an abandoned lease below the lowest. `SealInput`'s reports have to be cut there too.
- **Test.** `a_dead_primarys_unacknowledged_tail_takes_no_offset_that_a_lost_history_acknowledged`, which is expected to fail.
