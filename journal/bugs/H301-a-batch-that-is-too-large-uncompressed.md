# H301: Java's producer dropped batches of over 16 MiB uncompressed

**Found by** an independent comparison with Kafka and its clients.

**How it showed.** With zstd and large batches, 977,769 of 1,500,000 records failed.

**Cause.** Decompression gave one error for "too large" and "damaged", which became `INVALID_RECORD`. Java splits a batch only on `MESSAGE_TOO_LARGE`.

**Fix.** Each codec tells the two apart.

**Cost.** None.

**Test.** `test_a_batch_that_is_too_large_uncompressed_gets_the_error_on_which_java_splits_it`.
