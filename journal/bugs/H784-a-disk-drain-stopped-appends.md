# H784: the drain of a server's last working disk stopped appends

- **Found by** an independent test of the operator's tools.
- **How it showed.** One of three servers had a failed disk, and its other disk was drained. Appends were then refused as out of space.
- **Cause.** The catalog doesn't know which disks have failed, and only a whole server's drain was checked against those that work. A server whose disks were all draining counted as full.
- **Fix.** Both kinds of drain make one check, which counts neither failed nor draining disks. A server that has only such disks isn't called full, and the refusal of an append names `server resume`.
- **Cost.** None.
- **Test.** `test_the_last_working_disk_of_one_of_three_servers_is_not_drained`.
