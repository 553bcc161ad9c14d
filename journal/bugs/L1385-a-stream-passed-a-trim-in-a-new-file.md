# L1385: A Spark stream skipped what retention took from a new file

**Found by** an independent test of the Spark source. It is [L1372](L1372-a-consumer-passed-a-trim-in-a-new-file.md)'s mistake in other code.

**How it showed.** A file that was made and trimmed between two batches was read from its oldest record, with no error.

**Cause.** The stream didn't tell the files that it began with from later ones.

**Fix.** The first offset has a place in every file, and any other file begins at number 0. That costs two calls for each file at a stream's first start.

**Test.** `test_a_stream_fails_at_a_new_file_that_was_trimmed_before_it_was_found`.
