# W772: A refused read of a snapshot blamed the cluster

- **Found by** an independent test of the core.
- **How it showed.** A token read a snapshot's file that had since left its path. It got no data, but waited 30 s and exited 3 with "the request has no token".
- **Cause.** A snapshot's chunks take their source's file token. That was fetched only in the background, where the coordinator's refusal was dropped.
- **Fix.** If every holder fails and one wants a file token, the reader asks the coordinator for it, and reports a refusal.
- **Cost.** None for reads that succeed.
- **Test.** `a_snapshots_file_that_has_left_a_tokens_path_is_refused_to_it`.
