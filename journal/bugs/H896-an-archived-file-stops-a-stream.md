# H896: Archiving a file beyond its token's path stops a Spark stream

**Found by** an independent test of the clients.

**How it showed.** A stream with a token for `/logs` had read all of `/logs/monday`. Once that was moved to `/archive`, every run failed with `Denied`. 0.2.0 went on.

**Cause.** Since [L211](L211-a-stream-skipped-a-rotated-file.md) a stream follows a file that leaves. Its token may not ask where this one ends, so a file that was fully read and one with a late record give it the same answers.

**Why it is open.** No change to the stream alone can tell those two apart, and going on would bring back L211's silent loss. Dropping the file from the checkpoint after one run with `allow_gaps` would repeat it if it came back. A fix needs each departure to carry the file's end at the move. That is a new format, and the catalog doesn't know the end while a lease is open. None of these was built. The changelog has the upgrade step, and the error names it: use a token that can read the archive.

**Test.** `test_a_stream_goes_on_once_a_file_that_it_has_read_is_archived_beyond_its_token` is marked as expected to fail.
