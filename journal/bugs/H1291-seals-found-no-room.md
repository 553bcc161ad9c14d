# H1291: A seal that found no room hid acknowledged records from readers

- **Found by** two independent tests. After a rack's death in a nearly full cluster, and after a power cut of disks that had 4% free, `cat` stopped before the last acknowledged records until somebody freed space.
- **Cause.** A seal's third copy had to pass the test for a new lease, so nothing could ever use the reserve that is kept for work under way. A seal whose primary is dead, or that was made from disks, can't be read to its end without that copy.
  Copies that began between two heartbeats also didn't count against their target, so the seals that no reader needed took whatever room there was.
- **Fix.** `ReserveShare` divides the reserve. Leases leave at a half, as before. A seal that readers can't pass may go down to a sixteenth at once, and any other to a quarter after 2 s. Each copy counts against its target until that has reported it.
  Mending a damaged replica in place, which had the same test, may use the reserve too.
- **Not chosen.** The first report proposed to judge resends against a seal whose mark has been raised. But the files that failed had a dead primary, whose mark can't be raised at all, and a seal that is cut at its mark was settled already.
  Adding the open chunks to the reserve would make small disks full far earlier.
- **What is left.** If the open chunks of dead primaries don't fit in the reserves either, their readers still wait for space or for a server. With 2 GiB and chunks of 64 MiB, each disk has room for about fourteen whole ones.
  The first test's case still comes to that, which is [H1510](H1510-dead-primaries-outgrow-the-reserves.md).
- **Tests.** `a_seal_from_disks_that_are_low_on_space_is_finished_in_their_reserve`, `a_dead_primarys_last_records_are_read_though_every_disk_is_low_on_space`.
