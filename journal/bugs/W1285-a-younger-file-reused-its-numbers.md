# W1285: After a restore, a file that was younger than the backup gives its offsets and numbers again

- **Found by** an independent test of the operator's tools. A writer made its file again by itself, and a reader that resumed from number 5 got three of the eight records that were acknowledged after the restore. A window over the lost records exited 0.
- **Cause.** `accept_loss` makes only the files that the backup knows leap, and `create` begins every later file at 0. A cursor has its file's id, and is refused. A bare offset or number has nothing.
- **The fix to try.** From level 4, start the chunks and numbers of each file that is made after an accepted loss above the leap, as Kafka's topics do. A directory's reader owes a new file from number 0, so it has to learn where that is.
  Any window that overlaps the lost time should fail, whichever files it selects.
- **Test.** `a_reader_of_a_file_that_was_younger_than_the_backup_skips_nothing_of_its_successor`, which is expected to fail.
