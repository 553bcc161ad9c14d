# L1376: Followers of a topic with one partition never got the added ones

**Found by** an independent test of directories and consumers.

**How it showed.** A topic went from one partition to four. `tail -f` and `consume --follow` each gave 101 of 401 records, and said nothing.

**Cause.** Whether a path is a file was decided once, and the follower went with that file to its new name.

**Fix, and its cost.** A follower of one file looks at its path every 5 s, which costs one call. If the file is now beneath it, the follower becomes the directory's. A batch that a lone consumer still held then comes again. A saved cursor of the file can go on in the directory, but needs `--allow-gaps` once, since it has no mark.

**Test.** `followers_of_a_file_get_the_partitions_that_are_added_to_it`.
