# W981: A resend's rounded stamp hid a trim from a window

- **Found by** the simulator, in seed 957.
- **How it showed.** A lease failed over just after a window's start, and its chunk was later trimmed. In a narrow file the window then lacked the trimmed records and the first resent one, with no error. In a wide file it failed, but still lacked the resent one when repeats were allowed.
- **Cause.** A resent frame keeps only the second of its stamp, which can begin before the window does. The failed lease's later stamps held it in the window. Once those were trimmed it counted as earlier, and so as proof that all that had been trimmed was earlier too.
- **Fix.** A stamp at the very start of the time's own second proves nothing, for a reader or for `trim --before`. A read that goes on after such a trim starts at that second.
- **Test.** `a_resend_with_a_rounded_stamp_hides_no_trim_from_its_window`, which gave an empty window and no error.
- **Cost.** A read by time takes up to three more searches where a trim came close to its start. With repeats allowed it can then give up to a second of earlier records. A read with only one bound still goes by the rounded stamp, as in [W920](W920-a-trim-moved-a-time.md#what-is-left).
