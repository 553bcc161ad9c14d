# H1391: A stream of a pattern died at a rotation

**Found by** an independent test of the Spark source.

**How it showed.** `app.log` was renamed, and a stream of `*.log` failed before the next was made.

**Cause.** A pattern with no match is an error, and only native followers caught that.

**Fix, and its cost.** A stream takes no match as no files. So a mistyped pattern now gives an empty stream, as it does for `tail -f`.

**Test.** `test_a_stream_of_a_pattern_outlasts_its_only_match_and_names_that_by_its_last_path`.
