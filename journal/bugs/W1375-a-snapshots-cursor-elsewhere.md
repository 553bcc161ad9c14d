# W1375: A directory's cursor from a snapshot was accepted elsewhere

**Found by** an independent test of directories and consumers.

**How it showed.** The cursor was taken for the live directory, or for another snapshot, and every record came again.

**Cause.** Only the cluster and the path were checked. A snapshot's files have other ids, so all counted as new.

**Fix, and its cost.** Only a snapshot's cursor has no mark, and it must have exactly the snapshot's files. That needs no new format, and so covers the cursors of 0.4.0.

**Test.** `a_cursor_works_only_in_the_snapshot_or_the_live_files_where_it_was_saved`.
