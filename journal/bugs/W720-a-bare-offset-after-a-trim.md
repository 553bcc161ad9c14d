# W720: A read that resumed from a bare offset or number repeated a resend

- **Found by** a review of the known issues, for a trimmed first copy. An independent test of the core found the same for a read that opened before a second seal, and waited through it.
- **How it showed.** `cat --from LAST+1` gave a record that the read before had given, and exited with 0.
- **Cause.** Such a read took itself for a new reader, unless it saw a cut below it as it opened.
- **Fix.** A read from any offset or number but 0 takes all before it to have been delivered, as a window does. It stops with `MayRepeat` at a resend whose first copy may have been trimmed, lost or put back.
  A layout also lists the provisional seals below it. The reader notes the end of each as a cursor would, and so notices a later cut.
- **Test.** The end of `a_window_is_told_of_a_resend_whose_first_copy_was_trimmed_with_the_window_before`, and `readers_that_wait_through_a_second_seal_neither_skip_nor_repeat_a_record`.
- **Cost.** The read stops even if none came before it, unless it has `--seek` or `--allow-repeats`. A writer that lies about a resend can stop it in any trimmed file, which widens [X11](X11-backward-numbers.md).

## What is left

Below level 2 a layout lists no cuts or provisional seals. Nor does any level list what a first seal drops of the frames that restarted replicas had served.
Splits that start at a number, as a Spark stream's do, still take themselves for a new reader.
