# L903: An alarm advised trimming another file

- **Found by** an independent test of the operator's tools.
- **How it showed.** A file with a lease that couldn't be sealed was removed, and writers made a new one of that name. The `trim` that `status` advised dropped 425 of the new file's 500 records.
- **Cause.** Alarms built commands from `path_of`, which gives a removed file's former path. They didn't quote it either, so a shell turned `/q/f$old` into `/q/f`.
- **Fix.** Alarms name a file by `describe_file`, and build commands from `argument_for`, which gives nothing for a removed file. The paths in advised `trim`, `quota`, `retention` and `trash empty` commands are quoted.
- **Not chosen.** Advising `trash empty PATH` or `undelete PATH`, since other entries of the trash may have that path too.
- **Cost.** `shlex`, which the build used already, now ships. A command that was printed before a removal is as stale as ever, and `trim` asks first.
- **Tests.** `the_alarm_of_a_removed_files_lost_lease_names_no_command_for_its_former_path` and `no_trim_is_advised_for_the_missing_chunks_of_a_file_that_was_replaced` fail without the fix.
