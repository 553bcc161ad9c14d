# W789: `du /d/sub` left out what was removed along with `/d`

- **Found by** an independent test of the operator's tools.
- **How it showed.** `trash list /d/sub` showed an entry, and `du /d/sub` said that the trash had nothing from there.
- **Cause.** The catalog sums the trash by the path of each entry and the paths above it, so that a removal needn't walk a tree.
- **Fix.** At level 2, a listing of the trash gives the size of what was removed with a directory above, and `du` adds that to its column. Quotas go on charging it to that directory's path.
- **Not chosen.** Adding it to every `stat` would cost the leader a step for each time that a directory above had been removed.
- **Cost.** `du` lists the trash at its path, and again for each row if anything was removed from above.
- **Test.** `du_counts_what_was_removed_with_a_directory_above`.

## What is left

A token without `admin` can't list the trash, and gets the old figure.
