# X1031: A replaced disk's log stays in the old `--log-dir`

- **Found by** the story `the_log_of_a_replaced_disk_is_removed`, once its restart drew another directory. The story was changed to keep one, and an independent review found it looser.
- **How it shows.** A disk is wiped or replaced, and its server restarts with another `--log-dir`. The old disk's log keeps its records, with no alarm, and no purge can reach them.
- **Cause.** Only the disk pointed to its log. [X730's fix](X730-a-dead-disks-log.md) looks for such logs only under the present `--log-dir`.
- **Why it is open.** No fix has been tried. The server would have to remember its earlier directories.
- **Test.** `the_log_of_a_disk_that_is_replaced_as_the_logs_move_is_removed` is marked.
