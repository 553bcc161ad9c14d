# H813: A small gateway never served a pack that it had room for

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** With `--memory 8MiB`, an idle gateway answered 503 to every HTTP read of one compressed record of 3 MB.

**Cause.** Before unpacking, the reader reserved memory for the header's upper bound, which is three times the records' size.

**Fix.** It reserves for their stated size first, which is a lower bound, and for their true size afterwards.

**Cost.** A pack of many tiny records or headers may be decompressed, to at most 16 MiB, before it is refused.

**Test.** The second half of `a_pack_that_there_is_no_memory_for_is_not_decompressed`.
