# Seed 7200246: A bad sector that no read reaches

- **Found by** a sweep of the simulator at f8779cfb.
- **How it showed.** The liveness phase waited 120 s for the repair of a replica with a bad sector.
- **Cause.** The sector is at 20480 in the replica's file. The disk is flash, and the bytes from 12881 to 22165 stay in a sound extent of its log, which is laid over the file. So no read or scrub meets the sector, and the replica is whole.
  The simulator's `StoredReplica::has_bad_sector` counts a bad sector anywhere in the file.
- **Fix.** The product needs none. The checker now counts only those parts of the file that no extent covers.
