# W721: A read by number from a time skipped records after a second seal

- **Found by** an independent test of the core.
- **How it showed.** Readers with `--since T --order number` waited while a provisional seal was cut. They then got 6 of 30 later records, with no error.
- **Cause.** The time had resolved to a count of records in the provisional chunk. Once that chunk was shorter, the count ran on into the next lease's numbers.
- **Fix.** A time resolves to a number only in a chunk that no seal can shorten, and is resolved again if a give-up came meanwhile. Readers, splits, consumers and `number_at` share that code.
- **Test.** `readers_that_wait_through_a_second_seal_neither_skip_nor_repeat_a_record`.
- **Cost.** One more request for each time. The read waited for that seal before too, since a provisional chunk has no numbers.
