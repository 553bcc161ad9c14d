# H631: a foreign disk that opened first stopped its server

- **Found by** an independent test of the fix of H409.
- **How it showed.** The server's own disk took 1.8 s to open. The server joined the spare's cluster, and exited.
- **Cause.** Only the disks that had opened by the deadline were compared.
- **Fix.** That of [L630](L630-a-foreign-disk-lost-its-log.md). A disk counts once its identity has been read. If every disk that has opened proves foreign, the server goes on waiting for the others.
- **Cost.** None.
- **Test.** `test_a_foreign_disk_is_refused_while_ours_is_still_opening`.

The server still exited if it couldn't read the identity of any disk of its own by the deadline, until [the second fix of L630](L630-a-foreign-disk-lost-its-log.md#a-foreign-disk-that-was-read-first).
