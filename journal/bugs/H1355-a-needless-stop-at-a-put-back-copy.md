# H1355: A reader from a time stopped at a resend whose first copy it had read

- **Found by** the simulator, in seed 473921888 of 0.4.0.
- **How it showed.** At level 2, a reader of a wide file with only `--since` delivered a record that a reopened seal had put back. It then stopped with `MayRepeat` at that record's resend.
- **Cause.** It took any such copy below its first head for one that lay before its start. But the leases below that head were still to be read.
- **Fix.** A copy counts as missed only if the reader's first position had passed it.
- **Test.** `on_a_wide_file_every_cursor_of_a_follower_ends_up_with_what_a_new_reader_gets_or_is_told` now also reads from a time.
- **Cost.** None. A reader that is resumed from that one's cursor may still stop there, since a cursor keeps only the first head.
