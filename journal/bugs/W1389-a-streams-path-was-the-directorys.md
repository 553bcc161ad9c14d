# W1389: A stream's `path` was the directory's for files that had been rotated out

**Found by** an independent test of the Spark source.

**How it showed.** The later records of two moved files had the same `path` and `number`.

**Cause.** A moved file was labelled with the stream's own path.

**Fix, and its cost.** The checkpoint keeps the path of each file in the batch, and the last path of each that has left, which makes it larger. A file that had left before 0.5.0 keeps the directory's.

**Test.** `test_a_stream_of_a_pattern_outlasts_its_only_match_and_names_that_by_its_last_path`.
