# H896: Archiving a file beyond its token's path stops a Spark stream

**Found by** an independent test of the clients.

**How it showed.** A stream with a token for `/logs` had read all of `/logs/monday`. Once that was moved to `/archive`, every run failed with `Denied`. 0.2.0 went on.

**Cause.** Since [L211](L211-a-stream-skipped-a-rotated-file.md) a stream follows a file that leaves. Its token may not ask where this one ends, so a file that was fully read and one with a late record give it the same answers.

**Fix.** `GetRemoval` also answers for a file that a remembered move took from within the caller's path, and the stream compares that end with its place. While the file has a lease, the leader asks its primary for the count. The stream asks again each minute, so a late record still stops it.

An earlier attempt thought that each departure had to store the file's end, which the catalog doesn't know while a lease is open. Asking later needs no new format.

**Cost.** A token can learn how many records a file has that was once within its path. A stream still stops at a wide file that has leases, or once the move has been forgotten.

**Test.** `test_a_stream_goes_on_once_a_file_that_it_has_read_is_archived_beyond_its_token`.
