# W1297: A server was called drained while it had the only copy of late records

- **Found by** an independent test of the core. Stopping the server then ended the records' alarm.
- **Cause.** A drain looked at leases, seals and chunks, and not at the disks' reports of late replicas.
- **Fix.** The drain waits until each such file has been removed, and names it.
- **Test.** `a_server_is_not_drained_while_its_quarantine_has_late_records`.
