# W336: `du` called a snapshot's bytes trash, and a replaced disk changed its label

- **Found by** independent tests of space and the store.
- **How it showed.** TRASH stayed at 2.9 MiB with the trash empty. Six metrics had `dir="/../DIR"`.
- **Cause.** The trash's total merged stored and held bytes, and the metrics took the store's own spelling of its path.
- **Fix.** Held bytes are kept apart, and the metrics use the configured directory.
- **Cost.** None. A renamed directory's trash still counts under its old path, which is where `undelete` finds it.
- **Test.** `what_a_snapshot_keeps_of_a_purged_file_is_not_called_trash` and `a_rack_is_drained_and_then_a_disk_is_drained_and_swapped_beneath_its_running_server`.
