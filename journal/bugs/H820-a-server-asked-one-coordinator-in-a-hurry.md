# H820: A server with a dead or new disk didn't start, or joined the wrong cluster

- **Found by** an independent test of [L630](L630-a-foreign-disk-lost-its-log.md)'s second fix, which caused it.
- **How it showed.** With another cluster's coordinator first in `--cluster`, the server exited, or joined that cluster with its blank disk. It joined it too if the whole list was wrong. With a round trip of 150 ms, it never started.
- **Cause.** It believed the first coordinator that answered, gave each 200 ms for its handshake, and let a blank disk decide once the others had been left out.
- **Fix.** It asks all at once, allowing 5 s, and a disk is good if any names its cluster. A server whose only disks with a cluster are foreign exits.
- **Cost.** A new server with a stray foreign disk looks the same, and exits too. The error names the disk.
- **Tests.** The last two in `testing/interop/test_foreign_disks.py`. The slow handshake has none in the suite.

## What is left

A blank disk still joins the wrong cluster if that cluster's coordinators take over a second to answer the server as it starts.
