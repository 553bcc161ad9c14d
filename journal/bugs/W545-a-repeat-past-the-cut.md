# W545: A reader that resumed by offset beyond a cut repeated a record

- **Found by** an independent test of whole-system histories.
- **How it showed.** As in W321, but the first read ended at another writer's record in the next lease. `cat --from LAST+1` gave the resent copy, and exited with 0.
- **Cause.** A reader allowed for a cut only if the offset before its start was within it.
- **Fix.** A layout also lists the nearest cut below it, and a reader that starts at an offset takes that cut's records to have been delivered. Any look-back that reaches an earlier cut crosses that one too.
- **Test.** `a_reader_that_resumes_after_a_record_which_a_second_seal_cut_is_told_of_the_repeat`.
- **Cost.** A read from an offset between a cut and such a resend stops with `MayRepeat`, even if no read came before it. `--seek` or `--allow-repeats` gets past that.

## Outcome

In 0.4.0 no reader is given a frame that a seal can cut, so the rule that fixed this is gone with its cause. See [readers keep only a position](../readers-keep-only-a-position.md).
