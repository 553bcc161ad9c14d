# H732: After a restore, trimmed chunks were called corrupt

- **Found by** the simulator's random restores.
- **How it showed.** The lost history had trimmed a lease that was open in the backup, and a snapshot had kept its first chunk. An alarm for each later chunk blamed a disk, and asked for a `repair give-up`.
- **Cause.** Only a gap at the lease's start was known for a possible trim.
- **Fix.** Every gap is. The alarm prints the one trim that ends the wait, and the give-up with which to keep the earlier chunks instead.
- **Why it still waits.** Nothing that survives records the trim. The same disks would be seen if the chunks had been moved to servers that are down, or had been lost, and sealing would then hide that.
- **Cost.** None.
- **Test.** `chunks_that_were_trimmed_from_the_middle_of_a_lease_are_not_called_corrupt`.
