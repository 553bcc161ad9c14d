# W330: A `repair give-up` that failed renumbered records

- **Found by** an independent test of upgrades and restores.
- **How it showed.** It exited 3, yet consumers and snapshots met a leap. The error at a leap also named a number that failed too.
- **Cause.** The loss was noted before the server was called. The error gave the end of one gap, where two adjoined.
- **Fix.** The leader first checks that the server answers, and any failure after the note is in doubt. The note can't come last, since a seal may follow the disk's step at once. The error gives the next number that has a record.
- **Cost.** One more call.
- **Test.** `giving_up_changes_nothing_if_the_server_has_just_stopped_and_later_names_a_number_that_reads`.
