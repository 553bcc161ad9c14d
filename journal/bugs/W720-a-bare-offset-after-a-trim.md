# W720: A read that resumed from a bare offset or number repeated a resend

- **Found by** a review of the known issues, for a trimmed first copy. An independent test of the core found the same for a read that opened before a second seal, and waited through it.
- **How it showed.** `cat --from LAST+1` gave a record that the read before had given, and exited with 0.
- **Cause.** Such a read took itself for a new reader, unless it saw a cut below it as it opened.
- **Fix.** A read from any offset or number but 0 takes all before it to have been delivered, as a window does. It stops with `MayRepeat` at a resend whose first copy may have been trimmed, lost or put back.
  A layout also lists the provisional seals below it. The reader notes the end of each as a cursor would, and so notices a later cut.
- **Test.** The end of `a_window_is_told_of_a_resend_whose_first_copy_was_trimmed_with_the_window_before`, and `readers_that_wait_through_a_second_seal_neither_skip_nor_repeat_a_record`.
- **Cost.** The read stops even if none came before it, unless it has `--seek` or `--allow-repeats`. A writer that lies about a resend can stop it in any trimmed file, which widens [X11](X11-backward-numbers.md).

## Splits, streams and seeks

Splits that start at a number now make the same assumption. A Spark stream's checkpoint has the offset at which each trimmed file started when the stream found it, so no earlier trim stops a new stream.
A stream has no list of what it has delivered, since only its executors see the records. So it stops where [a consumer](W790-a-consumer-repeats-after-a-trim.md) would know the answer.

A follower in offset order is the one reader that the guide lets resume with `--seek`, so it stops too. Any other seek is how a user says that a read follows no other.
The known issues said that `MayRepeat` advised `--seek` to a read from a number. Only the guide did, and it has been corrected.

The tests are `splits_from_a_number_and_a_resumed_follower_in_offset_order_stop_at_such_a_resend` and `test_a_stream_stops_at_a_resend_only_if_it_may_have_had_the_trimmed_copy`.

## What is left

Below level 2 a layout lists no cuts or provisional seals. Nor does any level list what a first seal drops of the frames that restarted replicas had served.
`a_read_from_an_offset_repeats_no_cut_record_before_the_upgrade_is_finalized` is marked as failing.

## Outcome

Fixed in 0.4.0. A verdict outlives the first copy, and no reader is given a frame that a seal can cut. A read that allowed repeats can still be given one, so a bare offset taken from it promises nothing. See [readers keep only a position](../readers-keep-only-a-position.md).
