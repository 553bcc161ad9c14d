# L403: `status` advised a trim of sound chunks

- **Found by** an independent test of the operator's tools.
- **How it showed.** A lease's chunks had been drained to three servers that joined after the backup, and were down. After the restore an alarm advised a trim, which deleted every replica when they returned.
- **Cause.** The advice read the cached answer of the search, which left out the test for unknown servers.
- **Fix.** The seal and the advice share one test of whether the search is over.
- **Cost.** The advice waits until all but two unknown servers are back or forgotten.
- **Test.** `no_trim_is_advised_while_unknown_servers_may_have_the_chunks`.
