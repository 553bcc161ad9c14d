# L206: A log whose device was away was taken for lost

- **Found by** independent tests of the operator's tools and of the store.
- **How it showed.** A server that started without its log's device began an empty log. Undoing a new `--log-dir` then quarantined the real log. With the same `--log-dir`, the real log came back as an old one, and seals waited (H320).
- **Cause.** Not finding the log was taken as proof of its loss.
- **Fix.** The disk stays closed if the log is to change devices and the old one is missing. At level 2 it also records the device's mount point, and stays closed while that is bare. The file `log-is-lost` overrides both. Keeping the old session valid wouldn't do, since the stand-in may take appends.
- **Cost.** A server that starts before its SSD is mounted serves nothing until it starts again. Giving a log up for a directory elsewhere takes one more command.
- **Test.** In `separate_log`, `a_move_that_misses_the_old_device_can_be_undone`, `a_log_whose_device_missed_one_start_is_whole` and `a_log_whose_device_is_away_is_given_up_only_on_the_operators_word`.
