# W789: `du /d/sub` left out what was removed along with `/d`

- **Found by** an independent test of the operator's tools.
- **How it showed.** `trash list /d/sub` showed an entry, and `du /d/sub` said that the trash had nothing from there.
- **Cause.** The catalog sums the trash by the path of each entry and the paths above it, so that a removal needn't walk a tree.
- **The first fix** put those bytes in the listing of the trash. A token without `admin` can't list the trash, and got the old figure.
- **Fix.** At level 2, `du` asks the leader for those bytes with `MeasureTrashFromAbove`, which needs the same rights as `stat`. Quotas go on charging them to the removed directory's path.
- **Not chosen.** Adding it to every `stat` would cost the leader a step for each time that a directory above had been removed.
- **Cost.** One more message at level 2. `du` sends it for its path, and again for each row if anything was removed from above.
- **Tests.** `du_counts_what_was_removed_with_a_directory_above`, and the same with `_for_any_token`.
