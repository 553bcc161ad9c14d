# H1451: Lasting damage held up a seal that a sound disk could end

- **Found by** an independent test of the promises, and by the review in [H63](H63-an-erased-log-beside-a-lost-disk.md).
- **How it showed.** A lease's three servers stopped. Then a frame rotted on the only disk that had it, or two logs were erased, or one was erased beside a destroyed disk. Readers got errors until an operator ran `repair give-up`, which recorded a loss though nothing acknowledged was missing.
- **Cause.** The walk waited for any disk that might once have had the next frame, even if that disk could never give it.
- **Fix.** A first seal ends a chunk if each of the three disks denies the next frame, has it rotten or has an erased log, and one that denies it isn't a known old image. An acknowledged frame was on all three, so that is wrong only after three harms.
  A lone rotten frame beyond a seal is cut off like any tail, and is no longer reported as a late replica, since it has no record to save.
- **Test.** `rot_in_a_frame_that_only_one_disk_synced_needs_no_operator`, and `two_lost_log_devices_need_no_operator`, which loses its mark. `testing/model/src/damaged_ends.rs` tries every answer of three disks on the real rule. It finds a hidden frame if an unreadable or a late disk counts.
- **Cost.** Some cases of three harms were loud, and now lose the last records without an alarm. One is a fresh image beside two erased logs, which gets [a notice](L1452-no-word-of-a-seal-on-one-denial.md). Another is two fresh images beside rot in the last frame, which gets only a warning in the leader's log.

## Where the seal still waits

- A commit mark is above the frame, a copy of the lease is silent, history has been lost, or the seal is a second one.
- Anything follows the rotten frame on its disk. The rule would allow the end, but those frames may prove a commit, and `repair give-up` keeps them.
- A disk can't read the frame, which may pass.
- A disk counts as destroyed. The rule first covered that, and [lost records](L1530-a-late-disk-counted-as-lasting-damage.md).
