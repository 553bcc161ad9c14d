# H953: Repair dropped the form of a chunk on which `server maintain` had relied

- **Found by** an independent test of the operator's tools.
- **How it showed.** `maintain` said that four servers with pieces could be stopped, since the chunk had a replica elsewhere. The coding rule came back, repair dropped that replica, and the file couldn't be read during the maintenance.
  Likewise, a chunk lost its pieces while all three of its replicas were under maintenance. No data was lost.
- **Cause.** `maintain` counts both forms, and a change of form ignored maintenance. The first case came with the fix of [H901](H901-a-moment-without-a-coding-rule.md). The second is older, and so is a third: a coding that was under way when the maintenance began.
- **Fix.** A chunk gives up one form only if the other can be read without the servers under maintenance (`are_enough_in_service`). That is checked when the job is planned, and again when it is committed.
  A lock in the leader keeps that commit and a change of mode from being proposed together, so whichever is second sees the first.
- **Cost.** Such a chunk keeps both forms until the maintenance ends, and `repair status` says so. A coding that a maintenance overtakes is done again. A change of mode waits for the commits that are under way.
- **Tests.** `a_replica_is_kept_while_four_of_its_chunks_pieces_are_under_maintenance`, `pieces_are_kept_while_all_of_their_chunks_replicas_are_under_maintenance` and
  `a_coding_that_is_under_way_keeps_its_replicas_if_four_of_its_targets_go_under_maintenance` each fail without the fix. No test hits the moment that the lock covers.
