# H791: A consumer failed as soon as its file's primary died

- **Found by** the test of every reader.
- **How it showed.** A consumer that didn't follow its file raised `Unhealthy` within 60 ms, with a timeout of 120 s.
- **Cause.** Since [X41](X41-a-commit-beyond-the-end.md), the leader checks a commit, a claim or a seek with the primary, and it refused at once if that failed.
- **Fix.** It waits until the primary answers or the lease ends, and the client asks again until its own timeout.
- **Cost.** A request that does time out there is reported as unknown, though it changed nothing.
- **Test.** `a_commit_waits_out_the_death_of_the_files_primary`.

## A stall that the fix caused

An independent test of the fix killed a file's three servers under 20 commits, and the gateway's other appends then waited for up to 2.6 s. The client took a commit that waited for a sign of overload, and narrowed its window.

`CommitRange` and `ChangeConsumer` now declare a wait of a second, and the leader keeps to it. Meanwhile the client asks whether the leader still leads, as it does for `AwaitLease`, so it finds a new one as soon as before. Their attempts time out a second later, and a commit that is under a second late no longer narrows the window. The test is `commits_that_wait_for_a_files_three_dead_servers_hold_up_no_other_call`.
