# L272: After a restore, a server with the only copies was called drained

- **Found by** an independent test of the operator's tools.
- **How it showed.** A lease's chunks had moved to another rack since the backup. After the restore that rack was called drained, and once it was retired none of the 300 records could be read.
- **Cause.** A drain counted what the catalog lists. The fix for L270 added the unlisted parts of recorded chunks, but not the chunks of restored leases that have yet to be sealed.
- **Fix.** Audits count those too, at every level. A chunk whose holders are all silent also takes one replica on a draining disk, so that the drain needn't wait out their grace period.
- **Twins.** A disk counted as empty after four failed audits, and whenever it was down. It now takes a complete listing, and a disk that is down waits if history has been lost and a chunk or a restored lease is unaccounted for. `server list` and the warning of `server forget` ignored what the drain was waiting for.
- **Cost.** Such a drain lasts until the lease's own servers are back or forgotten. In a cluster that has ever been restored, a dead server's drain doesn't end while any chunk is unavailable, though the server can still be forgotten.
- **Tests.** `a_chunk_whose_holders_are_all_silent_takes_one_replica_on_a_draining_disk` and `a_drain_waits_for_chunks_that_only_audits_know_of_even_if_their_server_stops`.
