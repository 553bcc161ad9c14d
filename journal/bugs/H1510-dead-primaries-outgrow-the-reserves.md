# H1510: Readers still wait when the chunks of dead primaries outgrow the reserves

- **State.** Open. It is what [H1291](H1291-seals-found-no-room.md) left, and it takes only the case that first showed that bug.
- **Found by** an independent test of that fix. Six servers in three racks had disks of 250 MiB, which were 75% full, and 30 files had open chunks of about 11 MiB. One rack was killed.
- **How it showed.** In four runs of four, `cat` of 1 to 4 files exited 3 before their last acknowledged records, where 5 to 7 had before the fix. `status` said that the cluster was out of space, and named no file.
  Every record read once the rack was started again.
- **Cause.** A reader can't pass a dead primary's seal until that has a third copy, and no disk had room for one. In the run that was examined, 24 copies had put 204 MiB on the four disks, though only about ten seals had a dead primary.
  So seals that no reader needed had taken room too. They may use all the space above the reserve at once, and three quarters of the reserve after 2 s, even while a seal that blocks readers has no target.
  One disk ended with no free byte, and 18 copies failed, so leases and copies together still overshoot between two heartbeats.
- **The fix to try.** While any seal that blocks readers lacks its third copy, start the other seals' copies only if the free space would hold both. The ten chunks of that run would then have fitted.
  For chunks that can't fit, count the open chunks against the cluster's free space before granting a lease.
- **Tests.** `a_dead_primarys_last_records_are_read_though_no_disk_has_room_for_their_chunk` is expected to fail. It has one file, so it needs more than the first fix. `…_if_their_chunk_fits_in_a_reserve` is its control.
