# Limits that followed a failure, and promises that had no test

An independent reading of the documents at `be4587b` listed ten limits that had been written only after a run had failed, six promises that nothing tested, and thirteen statements that were false.
Each limit counted as a bug until it was shown otherwise. This file judges them. [The tests that had been loosened](replaced-tests.md#the-tests-that-had-been-loosened-by-be4587b) are judged with the other replaced tests.

## The limits

| The limit | Verdict |
|---|---|
| Rot in a log's last table may lose that group | A bug, and fixed: [L2](bugs/L02-rot-in-the-last-group.md), then [L26](bugs/L26-zeros-in-the-last-group.md). Two damages in one group are [L33](bugs/L33-two-damages-in-the-last-group.md) |
| A lease may be sealed at a bad frame with no error | A bug, and fixed: [L1](bugs/L01-rot-taken-for-the-end.md) |
| A bad sector needs an operator | A bug where the sector held no data, and fixed: [H8](bugs/H08-bad-sector-with-no-data.md). [H32](bugs/H32-two-unreadable-blocks.md) is about two such blocks. Where it hides a frame that no other disk has, the limit is right. No node can tell whether that frame was acknowledged, so a timer would break promise 1 |
| Appends wait for 8 s if only one sync hangs | The limit is right. A disk that finishes other calls looks the same as one with a long queue, and fencing those stored 45% of the records twice in `all-disks-slow`. It costs only time. That the disk then stayed healthy was [H9](bugs/H09-one-call-that-never-returns.md) |
| Look-backs stop, and may repeat | A bug, and fixed: [W909](bugs/W909-look-back-budgets.md) |
| A cursor may pass records that its consumer had read, and not dealt with, when it crashed | The limit is right. `tail` can see that a record has left the pipe, but not what became of it. A consumer that needs more saves the cursor itself, with its results |
| A rolling restart stores a record twice if its acknowledgement is over a second late | The limit is right. A writer can't tell a lost acknowledgement from a lost record, and must resend to keep promise 2. Readers skip the second copy, which `an_acknowledgement_that_its_primary_exits_before_delivering…` checks |
| A starved leader stays, unless another member gets four times as much CPU | The limit is right, and costs only time. A leader that moved for a small gain would move again and again, and each move is an election. One such loop was [H30](bugs/H30-one-transfer-caused-the-next.md) |
| Several restarted coordinators wait for all five | A bug: [H23](bugs/H23-four-of-five-after-a-power-cut.md) |
| The README's "once and in order" became "at least once" | The words are right for what is stored. That readers could repeat or reorder was a bug each time, and is fixed: W901, W909, W10, W15 and [W24](bugs/W24-order-after-giving-up.md) |

## The promises that had no test

| Promise | Now |
|---|---|
| Two coordinators may be lost during a demotion | It was false ([L15](bugs/L15-demotion-shrinks-the-quorum.md)). `two_of_five_may_be_lost_at_any_step_of_a_demotion` tests it |
| Clock rates may differ by 10% | The simulator and the consensus seeds now let each clock be 5% fast or slow, where they had 1%. 1,200 new seeds of the simulator passed |
| No bytes stop a node, even Raft's messages in sequence | `no_sequence_of_rafts_messages…` sends the members' own messages again: late, doubled, swapped, with gaps, and among those of a snapshot that is under way. It fails if a receiver doesn't check the order of a snapshot's pieces, and 150 seeds of it passed. **Forged messages are still untested**, and some would stop a member, such as a committed entry that it can't decode. Only a coordinator may send those, and one that lies could commit anything |
| An old member that starts after a restore does no harm | `a_directory_from_before_a_restore_is_left_alone…` and the tests beside it ([L10](bugs/L10-restore-over-running-coordinators.md), [L16](bugs/L16-newer-directories-put-back.md)) |
| A chunk with no good holder has every excess replica verified (seed 2058020) | `an_excess_replica_in_an_unreadable_log_saves…` scripts that seed's faults, and demands every record. It passes without that fix too, since a copy can take the excess replica's frames. `an_excess_replica_in_an_unreadable_log_is_taken_back…` leaves no disk room for a copy, and fails without the fix |
| A copy to a disk that turns out to be slow is made elsewhere | `a_copy_to_a_disk_that_turns_slow_once_it_has_begun…`, which fails without the fix. The older test passed without it, since its disk had stalled before any copy was placed |

## The false statements

Each was read again against the code's present behaviour.

| Statement | How it was put right |
|---|---|
| Readers skip duplicates, and Python has the same promises | The system was fixed: W901, W909 and W10. A reader that can't tell now fails |
| A last copy has no grace period | The system was fixed: [L21](bugs/L21-last-copy-waits-for-the-scrubber.md) |
| Every replica is scrubbed within 14 days | The system was fixed: L24 and H42 |
| A hidden frame gives an error | The system was fixed: W11 |
| The suite runs all the checks that the promises name | It now runs all but three scenarios, and [a test](../testing/lab/tests/heavy/mod.rs) lists those with their reasons |
| A file goes no faster than one disk. An idle server takes 16 MiB. Only silence causes a failover. `--notify-timeout` grows while replies are slow. A split stores no record twice. Leases are placed by measured capacity. A lease leaves a replica that lags by 700 ms | These described the system and promised nothing, so the documents were corrected |
