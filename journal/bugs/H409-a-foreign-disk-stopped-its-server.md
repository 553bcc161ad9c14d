# H409: a disk of another cluster stopped its server

- **Found by** an independent test of the operator's tools.
- **How it showed.** A spare that had been in another cluster was put in a bay. The server exited at every start, and didn't name the disk.
- **Cause.** The first disk to open decided the server's cluster, and any that differed was fatal.
- **Fix.** If the disks differ, the server asks the coordinators for their cluster. It leaves the other disks out, and `status` names them. It still stops if none is theirs.
- **Cost.** Such a server doesn't open its port until a coordinator answers.
- **Test.** `test_a_disk_of_another_cluster_is_named_and_does_not_stop_its_server`.
