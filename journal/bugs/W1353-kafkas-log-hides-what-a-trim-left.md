# W1353: Kafka's log of a trimmed wide file hides records that native readers get

- **Found by** a review of [trims that change no answer](../trims-that-change-no-answer.md).
- **How it shows.** After a trim, `cat` gives records whose numbers are below Kafka's earliest offset. All of them were due to go.
- **Cause.** A trim of a wide file leaves gaps among its lowest numbers, and Kafka's log starts above the last gap.
- **Fix.** None has been tried. A trim would have to cut at a barrier in the numbering, which [W1352](W1352-latest-in-a-wide-file.md) needs too.
- **Test.** `the_log_has_every_record_that_a_trim_has_left`, which is marked as expected to fail.
