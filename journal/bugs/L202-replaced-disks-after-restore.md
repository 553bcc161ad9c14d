# L202: Replaced disks counted as holders after a restore

- **Found by** an independent test of the operator's tools.
- **How it showed.** The leader discarded the good replicas.
- **Cause.** A known process was never asked to register again, and a disk with no report counted as up.
- **Fix.** A server with a working disk that the catalog lacks registers again, and a disk that a heartbeat leaves out is down.
- **Cost.** One registration for each such server.
- **Test.** `a_disk_that_its_server_does_not_report_is_down`.
