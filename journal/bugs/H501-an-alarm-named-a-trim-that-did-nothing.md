# H501: After a restore, an alarm named a trim that did nothing

**Found by** the simulator's random restores.

**How it showed.** The lost history had trimmed the start of a lease that was open in the backup. The alarm named a trim that would let the rest be sealed. Below level 2 the lease stayed unsealed after that trim, and its readers waited.

**Cause.** Only level 2 can trim a part of a lease, and the alarm didn't look at the level.

**Fix.** Below level 2, the alarm says to run `upgrade finalize` first.

**Cost.** None.

**Test.** `the_alarm_for_such_a_lease_says_if_the_upgrade_must_be_finalized`.

## What is left

If a snapshot kept the lease's first chunk, the lost history's trim leaves a hole in the middle. The alarm then calls each missing chunk corrupt, and offers `repair give-up`.
That names the wrong cause, but the commands work, and keep both the snapshot and the later records. The simulator's operator runs them only for chunks that it had asked to trim.
