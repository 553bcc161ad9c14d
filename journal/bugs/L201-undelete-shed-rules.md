# L201: `undelete` made directories without their rules

- **Found by** an independent test of space.
- **How it showed.** Retention emptied a file that had been under `--forever`.
- **Cause.** The missing directories were made as new ones.
- **Fix.** At level 2 they take the rules of the directories in the trash, and the preview counts on those.
- **Cost.** None. A directory that has been purged has no rules to give.
- **Test.** `a_directory_that_undelete_makes_again_has_its_rules`.
