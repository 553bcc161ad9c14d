# W332: `fsck` and `inspect` passed over losses

- **Found by** independent tests of the operator's tools, space and the store.
- **How it showed.** `fsck` said "Clean" while chunks in the trash had no copy. `inspect` exited 0 with a replica's file gone, or the log's end erased.
- **Cause.** `fsck` listed only live files, and `inspect` dropped what reading the disk had found.
- **Fix.** At level 2 `fsck` lists the files in the trash, and reads them as it does any other. That takes the `admin` right, which could undelete them anyway, so such a token now gets file tokens for them. A first fix only asked the leader which of them lacked a copy, and so missed rot until scrubbing had found it. `inspect` reports those losses, and exits 1.
- **Cost.** A second scan of the namespace on the leader, and the reading of the trash.
- **Test.** `fsck_reads_the_files_in_the_trash_until_they_are_purged`, `fsck_reads_the_trash_only_for_a_token_that_may_undelete`, `fsck_names_a_file_in_the_trash_whose_chunks_are_out_of_reach` and `inspecting_a_disk_names_the_replicas_whose_frames_an_erased_log_may_hide`.
