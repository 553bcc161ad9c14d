# W1293: A snapshot took the place of one of the same name higher in the tree

- **Found by** an independent test of the operator's tools. With `nightly` on both `/q` and `/q/team`, `cat /q/team --snapshot nightly` gave 5 of the 15 records of `/q`'s, and taking the second changed what a rerun read.
- **Cause.** A read took the nearest snapshot of that name, for whichever path it asked about.
- **Fix.** A name is refused if a snapshot above or beneath has it: by the leader at once, and by the log from level 4. A look-up with two answers fails, and names both. `PATH/NAME` chooses one, so that both stay readable.
- **Cost.** A program that took one name at two depths has to use two.
- **Tests.** `a_snapshot_takes_no_name_that_one_above_or_beneath_it_has`, `overlapping_snapshots_that_an_earlier_release_gave_one_name_are_read_by_their_full_names`.
