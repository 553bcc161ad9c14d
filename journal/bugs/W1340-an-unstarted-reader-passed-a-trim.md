# W1340: A reader passed a trim that came before its first record

- **Found by** an independent test of the clients.
- **How it showed.** `tallyfs cat /logs | slow-program` gave 3,920 of 5,900 records and exited 0, since the last file was trimmed while the first was being printed. A Python reader did the same between `read` and its first `next`.
- **Cause.** A read from the beginning, or of the last records, passed any trim until it had scanned a frame, however much later that was.
- **Fix.** That exception is gone. A reader's start is a cursor from the moment that it is opened, and any later trim is a gap. See [one start for a reader](../one-start-for-a-reader.md).
- **Tests.** `every_start::through_a_trim`.
- **Cost.** A read from the beginning of a file with retention fails with `Trimmed` if a trim comes between its opening and its first request.
