# W1347: A resent record had no time if the chunk size wasn't a power of two

- **Found by** an independent check of clients' histories.
- **How it showed.** With `--chunk-size 4MB` and offsets above 16 GiB, a resent record came in a window that was minutes late, and had no `time`. If such a record began a chunk whose pad was later given up on, a window that had been read moved.
- **Cause.** A stamped resend keeps 26 bits of its bound. If the rounding would have moved the bound into the previous chunk, the primary dropped the stamp. Searches took a chunk whose first frame had no stamp for one from before stamps.
- **Fix.** From level 4 such a frame gives its bound as a chunk's index, under a kind of its own. Searches and trims go by any stamp in a chunk, which mends the frames that are stored already.
  Nothing within level 3's format is safe. A bound in the previous chunk may name another lease, whose overlapping leases the search for copies then leaves out. One that is rounded up can hide a hole, or claim a lease that the record was never sent to.
- **Tests.** `a_resend_keeps_its_time_whatever_the_chunk_size_and_the_offset`, `a_pad_that_a_seal_has_made_afresh_moves_no_time_in_a_chunk_that_begins_with_no_stamp`, and the property test of stamping.
- **Cost.** The frame format changes at level 4, and until then such resends still have no time. A search of a full chunk from 0.1.0 now reads all its headers.
