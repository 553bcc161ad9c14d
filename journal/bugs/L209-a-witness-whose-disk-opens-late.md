# L209: a witness whose disk opens late hid lost history

**Found by** an independent test of the store.

**How it showed.** The coordinator went back to an image from before `retention --forever`, and each server's first disk took 5 s to open. No alarm came, and the old rule deleted the file's records.

**Cause.** A witness saved the position on its first working disk alone. When that disk opened late, the server kept only the higher of its position and the current one, by index, and then overwrote the disk's.

**Fix.** A witness saves the position on every working disk. The position of a disk that opens late is shown to the leader in a registration of its own, and isn't overwritten until the leader has accepted it.

**Cost.** A witness syncs each of its disks for a round, and answers when the slowest has. A late disk costs one more call to the leader.

**What is left.** If only the late disks have the position, because the others weren't working at the change, the leader serves until one opens. That is L210's case of no running witness. A server that restarts with both disks open shows only the higher position.

**Tests.** `any_one_disk_of_a_witness_shows_lost_history` and `a_disk_that_opens_after_the_log_has_passed_its_position_still_shows_lost_history`, in `testing/sim/tests/stories/witnesses.rs`.
