# W1002: `du DIR` showed no trash for an entry, although `du DIR/ENTRY` did

- **Found by** an independent test of the operator's tools. It is what the fix of [W789](W789-du-missed-what-was-removed-from-above.md) had left.
- **How it showed.** After `rm -r /top/q` and `mkdir /top/q/a`, `du /top/q` gave `/top/q/a` no trash, and `du /top/q/a` gave it 913,957 bytes.
- **Cause.** `du` asked for the entries' shares only if a directory above `DIR` had been removed, and not if `DIR` itself had.
- **Fix.** It asks whenever `DIR` has any trash.
- **Cost.** One more request for each entry of such a directory, 16 at a time. For 2,000 entries, `du` takes 0.44 to 0.66 s, against 0.08 to 0.09 s with no trash, in three runs each of an unoptimised build on a busy machine.
- **Test.** `du_counts_what_was_removed_with_a_directory_above` has a new assertion, which fails without the fix.
