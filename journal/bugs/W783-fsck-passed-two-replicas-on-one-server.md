# W783: `fsck` passed two replicas on one server

- **Found by** an independent test of the operator's tools.
- **How it showed.** After two disks were swapped, 30 chunks were on two servers each. `fsck` said that all was clean, and `status` counted none for 10 s.
- **Cause.** `fsck` counted holders and not servers. An idle leader scanned the table only twice a minute, whatever disks had moved.
- **Fix.** `fsck` reports replicas or pieces that share a server. The leader scans at once when a disk changes its server or its rack.
- **Cost.** One scan for each such move.
- **Test.** `test_fsck_reports_two_replicas_on_one_server`.
