# L206: A log whose device was away was taken for lost

- **Found by** independent tests of the operator's tools and of the store.
- **How it showed.** A server that started without its log's device began an empty log. Undoing a new `--log-dir` then quarantined the real log. With the same `--log-dir`, the real log came back as an old one, and seals waited (H320).
- **Cause.** Not finding the log was taken as proof of its loss.
- **Fix.** The disk stays closed if the log is to change devices and the old one is missing. At level 2 it also records the device's mount point, and stays closed while that is bare. The file `log-is-lost` overrides both. Keeping the old session valid wouldn't do, since the stand-in may take appends.
- **Cost.** A server that starts before its SSD is mounted serves nothing until it starts again. Giving a log up for a directory elsewhere takes one more command.
- **Test.** In `separate_log`, `a_move_that_misses_the_old_device_can_be_undone`, `a_log_whose_device_missed_one_start_is_whole` and `a_log_whose_device_is_away_is_given_up_only_on_the_operators_word`.

## What an independent test of the fix found

- **How it showed.** Three servers gave 0 of 10 records in two more cases. In one the SSD reached the server through a bind mount, and missed a start. In the other the log had begun beneath the mount point, and the SSD was then mounted over it.
- **Cause.** Only a mount point further up counted as a missing device. A bind mount of a bare directory has the same mount point, and a mount that hides the log has one further down.
- **Fix.** `log-mount` also has the mount's root within its file system. A missing log counts as lost only if both are as recorded. A file system's id wouldn't do, since a replacement has a new one too.
- **Cost.** A replacement that is mounted in another way, such as a container's new volume, needs `log-is-lost`.
- **Test.** `testing/interop/test_log_mounts.py`.

## A wrong device in the right place

- **How it showed.** Another device that was mounted just as the old one had been counted as its replacement, so the log was taken for lost.
- **Fix.** `log-mount` also identifies the file system. Another one replaces it only if it has no files. The first disk to find it so leaves a note, `replaces-ID`, for the server's other disks. Demanding `log-is-lost` for every missing log would be simpler, but would break the documented way to replace an SSD, and keep a server closed whose SSD is wiped at each boot.
- **Cost.** A replacement that has other files needs `log-is-lost`.
- **Limit.** A wrong device that was empty still passed, until the fix below. Nothing was recorded before level 2, until [L407](L407-a-log-device-away-before-finalizing.md).
- **Test.** The cases `a_data_disk` and `another_servers` of `test_log_mounts.py`.

A bad sector in an index also kept a log from moving, though a start makes the index again. A move now copies such a file only as far as it reads, and so does it with the shelf's files. The test is `a_log_moves_though_an_index_cannot_be_read`.

## A wrong device that is empty

- **Found by** the author of the fix above.
- **How it showed.** The server gave its logs up, and began new ones on the wrong device. Once those had taken appends, neither device had all the records, and going back to the right one gave up the other's. One mistake in the mounts of three servers could so lose acknowledged records.
- **Cause.** Emptiness was taken as an operator's word that the old device is gone. The two cases show the same bytes, so only the operator can tell them apart.
- **Fix.** A missing log is given up only on the file system that had it, or with `log-is-lost`. The notes and the search for files are gone. A disk that has no `log-mount` stays closed too, which ends what was left of L407. So that only 0.2.0's disks lack that file, it is now written before the first pointer.
- **Cost.** Replacing an SSD takes one more command, which 0.2.0's guide didn't have. The error prints it, and the changelog has it as an upgrade step.
- **Test.** The cases `an_empty_device` and `away_at_the_upgrade` of `test_log_mounts.py`.

## The first script

Both finders' scripts needed a server to start without its log's device, which it now refuses to do. A later independent test corrected them. The corrected form passes with the fix, and fails on 0.2.0.
