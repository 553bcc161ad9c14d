# H312: one disk's trouble kept its server from starting

**Found by** an independent test of the store.

**How it showed.** A server exited at every start if one disk's log didn't fit `--log-dir`, if one disk's stamp couldn't be read, or if the log's device was full.

**Cause.** The server went on after only two kinds of error. And each start made a new file on the log's device, to name the session.

**Fix.** Any error of one disk costs only that disk, which is tried again and shown in `status`. A lock or an unknown format still stops the server, since those mean that the wrong process was started.
The session's name is a link to the last one's, which needs no inode.

**Cost.** A mistyped `--dir` that isn't empty is now an alarm, and no longer stops a server whose other disks open.

**Tests.** `a_disk_that_has_lost_its_identity_does_not_keep_its_server_from_starting` and `a_disk_opens_though_its_log_device_can_take_no_new_file`.
