# H313: A file that was trimmed since its backup couldn't be read

- **Found by** an independent test of the operator's tools.
- **How it showed.** The backup's open lease was never sealed, and sound disks were called corrupt. The same trim dropped nothing, and one by age dropped all 61 records that the lease still had.
- **Cause.** The seal began at a chunk that no disk had, and a trim could take a skipped lease only whole.
- **Fix.** At level 2 a trim to an offset moves an abandoned lease's start, and its servers are asked again from there. No trim by age or size takes such a lease. `status` names the trim, which the cluster doesn't make by itself, since it can't tell a trim from a loss. A lease whose own server is down still waits for it: the lost history may have had the other two discard their replicas. The guide now says so.
- **Cost.** Below level 2 the alarm's trim drops nothing until the upgrade is finalized.
- **Test.** `a_restored_lease_whose_first_chunks_were_trimmed_keeps_the_rest`.
