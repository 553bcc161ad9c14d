# H610: drained disks stayed witnesses

- **Found by** an independent test of the core's fixes.
- **How it showed.** Two of four servers each had a disk drained and removed, but not forgotten. Once the coordinator had restarted, or been upgraded from 0.2.0, nothing was served.
- **Cause.** The choice of a member's disks ignored their drains. Below level 2, the check waited for every disk that hadn't been forgotten.
- **Fix.** A draining disk leaves the panel, and its drain ends only once neither panel lists it.
  Below level 2 the check doesn't wait for a disk that the catalog has as absent, since that went before any change which the catalog lacks.
  A server that has only just lost a disk can't register until the check is over. Otherwise the first leader on old images would record the disk as absent, and hide the loss from the next.
- **Cost.** A disk's drain takes up to a heartbeat longer. Below level 2, a server that lacks a disk shows as down while the check lasts.
  There, too, a disk that came back in a lost history is now like one that joined in it: the check doesn't know that it may be the only disk of its server to have saved a change.
- **Tests.** `drained_disks_are_not_waited_for_after_a_restart` and `disks_that_went_earlier_are_not_waited_for_before_the_upgrade_is_finalized` failed before the fix.
  `disks_that_go_with_the_history_are_waited_for_by_each_leader_before_the_upgrade_is_finalized` guards it.

## What is left

Below level 2, a drained or dead disk is still waited for if its server first starts without it while the history is unchecked, as after a power cut. The alarm prints the `server forget` that ends the wait.
Waiting is the only right answer there. Level 1's `Witness` names no disk, and succeeds if any disk saves the position. 0.2.0 uses only the first that works, draining or not. So the missing disk may have the only evidence, and nothing that the leader can reach says otherwise.
We considered having an empty `Discard`, which does name a disk, save the position. It succeeds even if the save fails, so it is no witness.
