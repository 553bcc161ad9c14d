# The hangs and stalls that older entries admitted

A review of `be4587b` listed the hangs and stalls that our own documents admitted. This is the verdict on each. Unless a row says otherwise, its tests are simulated, and were run again for this page.

| What was admitted | Verdict | Evidence |
|---|---|---|
| A server that can't reach the leader stays cut off, which stops a cluster of three servers | It was still so, and is now fixed as [H28](bugs/H28-one-cut-link-stopped-three-servers.md) | `a_leader_that_one_of_only_three_servers_cannot_reach…` |
| If followers' logs fill, even seals wait | Fixed as [H17](bugs/H17-flood-fills-followers-logs.md). One sentence of `docs/security.md` still admitted it, and has been corrected | The three tests of `full_follower_logs` |
| Coordinators that take over 10 s to restart stop all appends | Appends stop, by design, and resume by themselves. A lease lasts 10 s, and a primary that went on without one could acknowledge an append to a removed file (S3) | `a_crowd_resumes_after_all_coordinators_were_down…`. With real processes, `retry_storm.py` passes with the coordinators killed for 15 s, and paused for 17 s ([H1](bugs/H01-retries-buried-the-leader.md)) |
| One skipped lease stops a wide file's followers for all writers | It is still so, by design, until the lease can be sealed. Any writer may have acknowledged records in the skipped lease, and only its absent servers know which writers do. A follower that passed it would give such a writer's records out of order (S16). Appends go on | `no_reader_passes_a_skipped_concurrent_lease…` and `a_closed_lease_whose_replicas_all_lose_power_is_skipped_and_later_sealed` |
| A deaf server can be kept in leases while a sound one is excluded | It wasn't reproduced, and nothing was changed for it. The rule that held back a file's next failover has been replaced by [the failure detector](failure-detector.md) | The new `a_server_that_hears_nothing…` makes each of a lease's three servers deaf, with five seeds each. No append takes 2 s, and none takes 0.5 s after the first. The lab's `partitions` wasn't run again |
| A starved server never discards a stale replica | Fixed as [H24](bugs/H24-starved-server-never-discards.md) | The tests that its file names |
| Cold starts cause 92 to 95 failovers | **Partly fixed, as [H44](bugs/H44-failovers-in-a-cold-start.md).** It was seen on [56 virtual machines](runs-on-many-machines.md), some of them starved, and we didn't run on those again. A keepalive no longer opens more connections while its first is in its handshake (H1), which may or may not help | On one machine, the leader logged no failover in a secured cold start of 3,000 clients at `c36d60f`, nor in an open one with H1 fixed |

The failures that had been seen and never traced are in [the later runs at scale](last-runs-at-scale.md#the-failures-that-had-never-been-traced).
