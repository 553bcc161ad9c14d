# H861: A lease that no server took up is called lost

- **Found by** the simulator's story for H210, which went on failing after that was fixed.
- **How it shows.** The leader grants a lease to three servers that have just gone down. All three disks are then wiped. The lease has no record, but it is never sealed, and readers stop there.
- **Cause.** The catalog doesn't record whether a lease was ever offered to a writer, and a seal needs the word of one of its disks.
- **Fix.** Only the leader that grants a lease announces it, and no writer is offered it before all three servers have acknowledged that. So a lease that ends unannounced has no record, and is sealed empty where it would have been skipped (S10).
  A later leader knows that from the reason for the end, if the lease was granted at level 3. 0.3.0 also announced inherited leases, so its reasons prove nothing. The catalog's format is unchanged.
- **Why it hides no loss.** The rule is off if any replica or commit mark shows a frame, and after a loss of history. The seal keeps its range, so a disk that returns with frames raises the alarm (S11). Only a client that appends to a lease which it wasn't offered can have put them there.
- **The limit.** A new leader offers the leases that it inherits. So it can't vouch for one that was still being announced at the election, or that ended for another reason just before.
- **Test.** `a_lease_that_no_server_took_up_is_sealed_though_its_disks_are_destroyed`, and `a_copy_whose_reply_was_lost_saves_its_chunk_if_the_leader_changes_before_the_wipes`, which found it. The mutant `take-an-offered-lease-for-unused` applies the rule to every lease. The model has no announcements, and doesn't cover it.
