# W1350: `tail` and `append` hid what a signal had cut short

- **Found by** an independent test of the command line.
- **How it showed.** `tail --to-number 20000 --cursor` exited 0 after 145 records at SIGTERM. `append` said that nothing more was read when it stopped within a line of over 1 MiB, and the next run stored the rest of that line as a record.
- **Cause.** `tail` dropped the result that says it was interrupted. `append` counted the bytes that it had buffered, and it buffers none of a line that it is leaving out.
- **Fix.** `tail` fails as `cat` does, unless it follows with no stop. `append` counts the bytes since the last newline.
- **Tests.** `a_stop_within_a_line_that_is_too_long_is_reported_too`, and the test of `tail --cursor` in `e2e/commands.rs`.
- **Cost.** None.
