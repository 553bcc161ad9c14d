# H791: A consumer failed as soon as its file's primary died

- **Found by** the test of every reader.
- **How it showed.** A consumer that didn't follow its file raised `Unhealthy` within 60 ms, with a timeout of 120 s.
- **Cause.** Since [X41](X41-a-commit-beyond-the-end.md), the leader checks a commit, a claim or a seek with the primary, and it refused at once if that failed.
- **Fix.** It waits until the primary answers or the lease ends, and the client asks again until its own timeout.
- **Cost.** A request that does time out there is reported as unknown, though it changed nothing.
- **Test.** `a_commit_waits_out_the_death_of_the_files_primary`.

## What is left

An independent test of the fix killed a file's three servers under 20 commits, and the gateway's other appends then waited for up to 2.6 s. The client takes a commit that waits for a sign of overload, and narrows its window. Declaring the wait would also delay a commit's search for a new leader, and hasn't been tried.
