# H1030: A paused primary that holds a piece delays the reader of a coded chunk

- **Found by** the story `a_paused_holder_or_a_hung_disk_costs_a_reader_only_a_moment`, once its seed made the paused holder the file's primary. The story was changed to avoid that case, and an independent review found it looser.
- **How it shows.** One holder of a coded chunk is paused, and another's disk hangs. If the paused one is also the primary, the first record takes 595 ms, against the story's limit of 500. With a secondary it takes 505 ms, since the primary needs both secondaries to confirm its mark. The answer is right.
- **Cause.** The read waits for [a failover and two hedges](../one-running-system.md). A reader asks for the commit mark before it reads recorded chunks, which it needn't.
- **Fix.** A reader that has recorded chunks to read waits only one `hedge_delay` for the mark, and asks again when it has read them. It does that once, since a read that always did without the mark might never catch up with a busy file.
- **Test.** `a_paused_holder_that_is_in_the_files_lease_and_a_hung_disk_cost_a_reader_only_a_moment` puts the holder in each slot, with the original limit. It failed in each before the fix.
