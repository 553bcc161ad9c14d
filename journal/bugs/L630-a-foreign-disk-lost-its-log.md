# L630: a disk of another cluster lost its log

- **Found by** an independent test of the fix of H409.
- **How it showed.** A server with `--log-dir` left a foreign disk out, but had moved its log to the SSD. Back home the disk didn't open.
- **Cause.** The clusters were compared only once the disks had opened.
- **Fix.** A disk names its cluster as soon as its identity has been read, and is checked then and again before its log is settled. The coordinators decide if the disks differ, if a log is to be taken off its disk, or if one is to begin again on another device. Reopening makes the same checks. Reading every identity before any disk opens would be stricter, but needs a deadline for a hung disk, and changes every start.
- **Cost.** The first start with `--log-dir`, or with a new SSD, waits for a coordinator. Other starts make no new call.
- **Test.** `test_a_disk_of_another_cluster_is_left_unchanged`.

## A foreign disk that was read first

- **How it showed.** Beside a disk of ours that was slow or blank, a foreign disk was recovered, and the server then exited.
- **Cause.** A disk's word was taken while nothing contradicted it, though the other disks had yet to speak.
- **Fix.** A disk goes on once every directory of the server has named the same cluster, or a coordinator has named its own. That needs no deadline for a hung disk. A log is never given up on `log-is-lost` without a coordinator's answer.
- **Cost.** A server with a blank, broken or hung disk opens its other disks only once a coordinator answers, and at least 0.1 s later.
- **Test.** `test_a_foreign_disk_is_not_recovered_before_ours_has_named_a_cluster`.

A server whose disks are all of one other cluster is that cluster's server with the wrong `--coordinators`. It recovers them as any of its starts does, and exits when it is refused.
