# H318: A chunkserver held memory that its bound didn't count

- **Found by** an independent test of the store.
- **How it showed.** With records of 16 KiB, a server with one spinning disk peaked at 580 to 650 MiB.
- **Cause.** A payload arrives in a buffer that is 16 KiB longer. The store copied only pieces under 16 KiB, and kept the others' whole buffers while it counted their lengths. Separately, a failed disk kept its runs for a drain that never came, so its replacement doubled that memory.
- **Fix.** Pieces under 128 KiB are copied, so at most a ninth of a buffer is uncounted. Charging each piece for its buffer would have halved the runs, and doubled the drain's seeks. A failed disk drops its runs.
- **Cost.** One more copy of each record of 16 to 128 KiB. Its effect on speed wasn't measured. A disk that recovers reads its runs back from the log.
- **Test.** `crates/store/tests/store/buffers.rs`.

## Replaced disks, and more than four

- **How it showed.** A replaced disk's tables and open files stayed until a restart. Each disk beyond the fourth added 88 MiB to the budget.
- **Fix.** A server drops a replaced disk once its leases are sealed. Any number of disks share the 352 MiB of one, and their segments shrink last.
- **Cost.** Each of twelve disks keeps 9 MiB for its drain, where it kept 56. Spinning disks with no `--log-dir` therefore seek more when they drain many files. That wasn't measured.
- **Test.** `test_swapped_disks.py`, and `any_number_of_disks_hold_no_more_than_one_does`.
