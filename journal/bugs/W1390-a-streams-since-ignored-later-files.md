# W1390: A stream's `since` didn't apply to files that it found later

**Found by** an independent test of the Spark source.

**How it showed.** A file was moved into the directory, and its older records came too.

**Cause.** Only the first offset looked at `since`.

**Fix, and its cost.** The checkpoint keeps the time that `since` stood for, and a later file starts there. If that file has been trimmed, and has no earlier record left, the stream fails as if it had lost some. A checkpoint of 0.4.0 has no such time, and gets later files whole.

**Test.** `test_a_streams_since_applies_to_a_file_that_is_moved_in_later`.
