# H861: A lease that no server took up is called lost

- **Found by** the simulator's story for H210, which went on failing after that was fixed.
- **How it shows.** The leader grants a lease to three servers that have just gone down. All three disks are then wiped. The lease has no record, but it is never sealed, and readers stop there.
- **Cause.** The catalog doesn't record whether a lease was ever offered to a writer, and a seal needs the word of one of its disks.
- **No fix was tried.** It would be a new rule for sealing, and a mistake there would hide a real loss, as H380's first fix did. It takes the loss of three disks, and ends in an error.
- **Test.** `a_lease_that_no_server_took_up_is_sealed_though_its_disks_are_destroyed` is marked. So is `a_copy_whose_reply_was_lost_saves_its_chunk_if_the_leader_changes_before_the_wipes`, which found it.
