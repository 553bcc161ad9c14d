# W331: A purge missed a file that was removed with its directory

- **Found by** an independent test of space.
- **How it showed.** `rm --purge` and `trash empty` exited 0, and `undelete` brought the file back.
- **Cause.** They looked only at the entries at or beneath the path.
- **Fix.** The listing finds a path as `undelete` does. At level 2 a purge takes it out of its directory, and below that it fails and names the directory.
- **Cost.** None.
- **Test.** `a_purge_reaches_a_file_that_was_removed_with_its_directory`.
