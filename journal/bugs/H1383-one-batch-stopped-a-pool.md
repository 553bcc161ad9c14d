# H1383: One slow batch stopped a directory's whole pool

**Found by** an independent test of directories and consumers.

**How it showed.** With one worker busy, three idle ones did none of six later files in 40 s.

**Cause.** Each worker waited at a file's end until all its batches were committed, and held a ready batch of each followed file.

**Fix, and its cost.** A worker claims only while its caller waits for a batch. It passes a file whose batches are with others, and asks again in 0.2 to 1 s.

**Test.** `a_pool_passes_a_batch_that_hangs_and_takes_it_over_once_it_is_dropped`.
