# Six losses that the documents admitted

An independent reading of the documents at `be4587b` listed six ways to lose records that they admitted to. This is what became of each.

| The loss | Verdict | Test |
|---|---|---|
| Rot in three disks' last tables loses that group | Fixed, as [L2](bugs/L02-rot-in-the-last-group.md). A sector that turns to zeros is [L26](bugs/L26-zeros-in-the-last-group.md) | `sim/tests/rotten_logs.rs` |
| One frame that is bad in all three open replicas cuts off all that follows | Fixed, as [L1](bugs/L01-rot-taken-for-the-end.md) | `a_frame_that_is_rotten_in_all_three_open_replicas…` |
| An unmounted disk counts as destroyed | Fixed for a disk that `/etc/fstab` lists. Any other empty directory is the same bytes as a replacement. Such a disk is taken back when it returns, and what it has beyond a seal is kept and reported ([L29](bugs/L29-a-seal-from-one-old-image.md)) | `a_disk_that_is_not_mounted…`, `…only_bound_onto_itself…`, `a_disk_that_returns_with_more…` |
| An excess replica is deleted without rereading the holders, and a replica can become a holder unread | Fixed, as [L38](bugs/L38-excess-deleted-for-rotten-holders.md) | `an_excess_replica_is_not_deleted…` |
| After `accept-loss`, readers pass the gap with no error | No fix is possible, as below. The gap is smaller since [L28](bugs/L28-restore-and-moved-replicas.md) | `a_backup_restored_twice…` and `a_cursor_from_the_lost_history…` show what happens |
| The gateway drops an equal batch from a shipper that restarts its numbering | No fix is possible, since that request is byte for byte a retry ([W905](bugs/W905-gateway-false-statuses.md)) | |

## Why readers pass the gap after `accept-loss`

Take two histories from one backup. In the first, nothing more is appended to a file. In the second, a later lease takes records, and its three disks are lost along with the coordinators. After the restore every node is in the same state in both.
Promise 79 of [the frozen list](../testing/promises/PROMISES.md) demands that in the first history the file reads to its end and a saved cursor carries on, and its probe checks that both exit with 0. So they do in the second too.

An error could be given for those files whose later chunks do turn up. But promise 79 has cursors carry on there as well, and an error that comes for only some gaps would make its absence look like proof that there is none.
The loss isn't silent: the cluster serves nothing until an operator has confirmed a text that says which records leave their files, and every such chunk that is found is kept until an operator deletes it.
