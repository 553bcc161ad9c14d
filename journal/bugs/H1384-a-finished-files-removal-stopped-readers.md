# H1384: Removing or archiving a finished file stopped a directory's readers

**Found by** an independent test of directories and consumers.

**How it showed.** A routine `rm` of a file that had been read stopped every follower and cursor, until somebody gave `--allow-gaps`. So did a move beyond the token's path.

**Cause.** A reader by offset didn't know its number, and the cluster didn't tell a token where a moved file ended.

**Fix, and its cost.** A reader asks for a file's end number before it reads to the end, and a follower once the file is quiet. `GetRemoval` also answers for a moved file, which tells a token how many records a file has that was once within its path. A file that is removed before its end was confirmed still stops the read, as do forgotten moves.

**Test.** `a_file_that_is_removed_stops_only_those_who_had_not_finished_it`.
