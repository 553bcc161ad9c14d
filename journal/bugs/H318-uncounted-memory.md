# H318: A chunkserver held memory that its bound didn't count

- **Found by** an independent test of the store.
- **How it showed.** With records of 16 KiB, a server with one spinning disk peaked at 580 to 650 MiB.
- **Cause.** A payload arrives in a buffer that is 16 KiB longer. The store copied only pieces under 16 KiB, and kept the others' whole buffers while it counted their lengths. Separately, a failed disk kept its runs for a drain that never came, so its replacement doubled that memory.
- **Fix.** Pieces under 128 KiB are copied, so at most a ninth of a buffer is uncounted. Charging each piece for its buffer would have halved the runs, and doubled the drain's seeks. A failed disk drops its runs.
- **Cost.** One more copy of each record of 16 to 128 KiB. Its effect on speed wasn't measured. A disk that recovers reads its runs back from the log.
- **What is left.** A replaced disk's table of replicas and extents stays until a restart. Each disk beyond the fourth takes 72 MiB more, as the operations guide says.
- **Test.** `crates/store/tests/store/buffers.rs`.
