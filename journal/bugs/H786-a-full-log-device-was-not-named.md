# H786: a full `--log-dir` stopped appends, and nothing pointed to it

- **Found by** an independent test of the operator's tools.
- **How it showed.** Another program filled two of four SSDs. `status` said both that the cluster was out of space and that 99% was free, and named no server.
- **Cause.** A disk measured only the device of its chunks, and the free space of a disk that took no writes still counted.
- **Fix.** A full disk measures its separate log's device too. If that has no room for a segment, the server reports the disk as out of use, with the log's path. The cluster's free space leaves out disks that are full.
- **Cost.** One more call in each check of such a disk.
- **Test.** `test_status_names_a_log_whose_device_is_full`.
