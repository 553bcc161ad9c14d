# H441: A consumer stopped at a trim that took only records which it had committed

- **Found by** a review of the journal's admitted faults, as BH15.
- **How it showed.** A consumer that began in a trimmed wide file failed with `Overtaken` at the next trim, though it had missed nothing.
- **Cause.** Among numbers that were already thinned, it took any change in the file's start for a loss.
- **Fix.** From level 2, the trim of a chunk moves the known start of each consumer that has committed all of that chunk.
- **Cost.** Trimming such a chunk visits each of the file's consumers. A plain reader by number has no place in the catalog, and still stops.
- **Test.** `a_consumer_goes_on_after_a_second_trim_that_takes_only_what_it_has_committed` failed without the fix.
