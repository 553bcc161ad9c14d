# W1294: After a restore, `--to-number` gave nothing and exited 0

- **Found by** an independent test of the operator's tools.
- **Cause.** A restore, or the loss of a file's first record, puts the file's first number beyond a leap. A read from the beginning started there, so its range up to an old number was empty.
- **Fix.** If the stop lies above what was trimmed and not above the first number, the read starts at the trim, and so comes to the leap. That covers `tail -n` with a stop, and numbered cursors as stops.
- **Cost.** One more call for a read that has a stop by number.
- **Test.** `a_read_up_to_a_number_that_a_lost_history_has_withdrawn_fails`.
