# H610: drained disks stay witnesses (open)

- **Found by** an independent test of the core's fixes.
- **How it showed.** Two of four servers each had a disk drained and removed, but not forgotten. Once the coordinator had restarted, or been upgraded from 0.2.0, nothing was served.
- **Cause.** `choose_disks` ignores a disk's drain. Below level 2, `member_disks` gives every disk that hasn't been forgotten.
- **What is left.** No fix has been tried. Draining disks should leave both, and a disk's drain should end only once neither panel lists it.
  Below level 2 `Witness` names no disks, so a draining or absent disk may be the only one of its server that saved a position. Merely leaving it out of the check could hide lost history.
- **Test.** `drained_disks_are_not_waited_for_after_a_restart` is marked.
