# The wrong answers that the documents admitted

At `be4587b` the guides and the journal admitted several ways in which a reader, or `status`, could give a wrong answer. This file has a verdict for each, and the test that shows it.
Each test is run by `cargo test --workspace --test TARGET NAME`.
The gateway's repeats have [a file of their own](admitted-gateway-faults.md). A shipper's batches that swapped on a wide file were [W908](bugs/W908-gateway-restart-reorders.md) and [W17](bugs/W17-two-gateways.md), and Ctrl-C in a scan is [W20](bugs/W20-ctrl-c-in-a-scan.md).
Readers of a wide file still disagree on the order between its writers, which no document promises.

| What was admitted | Verdict | Target | Test |
|---|---|---|---|
| Look-backs give up and repeat, for honest writers too | Fixed by [W909](bugs/W909-look-back-budgets.md). Only a reader that allows repeats has a limit | `scripted` | `no_repeat_while_honest_writers_come_back`, `a_writer_cannot_make_a_consumer_repeat`, `resent_from_beyond_the_limit`, `whose_table_of_writers_is_full` |
| A cursor repeats after a trim | Fixed by [W901](bugs/W901-trimming-to-a-cursor.md). A trim to a cursor keeps the first copies, and after any other trim the reader fails | `scripted`, `cluster` | `after_a_trim_to_that_cursor`, `a_consumer_that_trims_to_its_cursor` |
| A cursor repeats with over 1,024 provisional writers | Fixed by [W10](bugs/W10-cursors-after-a-second-seal.md). The reader fails if the seal was made again, and goes on if it stands | `scripted` | `with_1025_writers`, `more_provisional_writers_than_it_can_list` |
| On a wide file, `tail -n` is stale | Fixed by [W907](bugs/W907-the-last-records.md). It gives the newest records, or refuses | `cluster`, `scripted` | `by_default_the_last_record_is_the_newest`, `the_last_records_are_refused_if_and_only_if` |
| `Trimmed` can be a false alarm | It still could. Fixed by [W30](bugs/W30-a-false-trimmed.md) | `catalog` | `outlasted_many_others` |
| A filling cluster's `status` gives another cause | It still did. Fixed by [W31](bugs/W31-status-of-a-filling-cluster.md) | `cluster` | `while_a_cluster_fills` |
| A reader that starts between two copies gets the second after later records of its writer | It still did. Fixed by [W24](bugs/W24-order-after-giving-up.md) | `scripted` | `order::` |

## What the simulator checks of this

Its random readers include scans, followers and relays of cursors that start in mid-file, and a consumer that trims to its own cursor (`sim/src/workload/cursors.rs`). The checker excuses no repeat in any of them.
Three things were missing, and were added.

- The final check excuses a gap in whatever has been trimmed, and that consumer trims all that it has read. It is now checked each time that it reaches the end, before it trims: it must have had every record that was acknowledged before that read began.
- A follower's check excused every resent record. It now excuses one only if its first send was before the follower's start.
- The trimming consumer always began at the file's start. One in three now begins in mid-file.

The simulator accepts `MayRepeat` in any file that has been trimmed, and `OutOfOrder` also in any that has had a provisional seal. So it shows that nothing is repeated, missed or reordered in silence, and not that each of those errors was needed.
