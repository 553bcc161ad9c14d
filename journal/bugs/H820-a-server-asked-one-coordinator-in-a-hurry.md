# H820: A server with a dead or new disk didn't start, or joined the wrong cluster

- **Found by** an independent test of [L630](L630-a-foreign-disk-lost-its-log.md)'s second fix, which caused it.
- **How it showed.** With another cluster's coordinator first in `--cluster`, the server exited, or joined that cluster with its blank disk. It joined it too if the whole list was wrong. With a round trip of 150 ms, it never started.
- **Cause.** It believed the first coordinator that answered, gave each 200 ms for its handshake, and let a blank disk decide once the others had been left out.
- **Fix.** It asks all at once, allowing 5 s, and a disk is good if any names its cluster. A server whose only disks with a cluster are foreign exits.
- **Cost.** A new server with a stray foreign disk looks the same, and exits too. The error names the disk.
- **Tests.** `test_a_foreign_disk_is_not_recovered_beside_a_blank_one`, and the test after it. The slow handshake has none in the suite.

## Slow coordinators

- **How it showed.** A blank disk still joined the wrong cluster if that cluster's coordinators took over a second to answer.
- **Cause.** The server's own disk waited for their answer. The wait for slow disks then ran out, and the server registered with the blank one alone.
- **Fix.** That wait doesn't run out while a disk has named a cluster that no coordinator has confirmed. Once one has, the server belongs to that cluster, even if that disk is still opening.
- **Cost.** A server with a new disk opens its port only once a coordinator has answered. One with a blank disk, a foreign one and a hung one waits for the hung one, and logs why.
- **Test.** `test_a_new_disk_does_not_join_the_wrong_cluster_whose_coordinators_are_slow`.

## What is left

If all the server's old disks are broken, or take over a second to give their identities, nothing names a cluster, and the blank disk joins the one in `--cluster`. The old disks are left unchanged.
Such a server can't be told from a new one with a dead disk. Waiting would keep that one out for good, and also a server whose only working disk is a replacement.
`test_a_new_disk_does_not_join_the_wrong_cluster_beside_a_disk_that_is_hung` is marked for it.
