# L630: a disk of another cluster lost its log

- **Found by** an independent test of the fix of H409.
- **How it showed.** A server with `--log-dir` left a foreign disk out, but had moved its log to the SSD. Back home the disk didn't open.
- **Cause.** The clusters were compared only once the disks had opened.
- **Fix.** A disk names its cluster as soon as its identity has been read, and is checked then and again before its log is settled. The coordinators decide if the disks differ, if a log is to be taken off its disk, or if one is to begin again on another device. Reopening makes the same checks. Reading every identity before any disk opens would be stricter, but needs a deadline for a hung disk, and changes every start.
- **Cost.** The first start with `--log-dir`, or with a new SSD, waits for a coordinator. Other starts make no new call.
- **Test.** `test_a_disk_of_another_cluster_is_left_unchanged`.

## What is left

If no disk of ours has named its cluster by the second check, a foreign disk whose log needn't leave it is recovered as its own server would have done it. Its separate log can then also be moved, if that is mounted on this machine too, or be given up, if the disk has `log-is-lost`.
