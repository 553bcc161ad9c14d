# W332: `fsck` and `inspect` passed over losses

- **Found by** independent tests of the operator's tools, space and the store.
- **How it showed.** `fsck` said "Clean" while chunks in the trash had no copy. `inspect` exited 0 with a replica's file gone, or the log's end erased.
- **Cause.** `fsck` listed only live files, and `inspect` dropped what reading the disk had found.
- **Fix.** At level 2 `fsck` asks the leader for the files in the trash that lack a copy. It doesn't read them, since removed files aren't served, so their rot shows only once scrubbing has found it. `inspect` reports those losses, and exits 1.
- **Cost.** One scan of the trash on the leader.
- **Test.** `fsck_names_a_file_in_the_trash_whose_chunks_are_out_of_reach` and `inspecting_a_disk_names_the_replicas_whose_frames_an_erased_log_may_hide`.
