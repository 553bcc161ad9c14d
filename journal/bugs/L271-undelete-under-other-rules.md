# L271: `undelete` brought a file back under other rules than it had

- **Found by** an independent test of the operator's tools, in two forms.
- **How it showed.** `undelete` exited 0 in silence, and 25 s later a file that had been under `--forever` had none of its 1,000 records. Either a writer had made its directory again, or the fix for L201 had copied the rule of an unrelated directory with the same name.
- **Cause.** The trash kept only a path, so nothing knew what an entry had inherited. And `undelete` asked only about records that would go at once.
- **Fix.** At level 2 a removal records the directory's id and its rules. Only directories that the file was in give rules to those that are made again. If its directory has been replaced, the file takes its old rules as its own. In every other case `undelete` asks if less may be kept, and an entry with no record counts as having inherited no limit.
- **A twin.** `mv` and `undelete --to` went ahead if the directory whose rule the preview had counted on was removed meanwhile. At level 2 they are refused.
- **Not chosen.** Always setting the old rule on the file needs no question, but would exempt it from a rule that an operator has since set on its directory, or has chosen with `--to`.
- **Cost.** A fixed-size record for each entry of the trash. Scripts need `--yes` to undelete under a limit what was removed before finalizing. The quota of a purged directory doesn't come back.
- **Tests.** `catalog::undeleted_rules`, and `undelete_asks_if_less_would_be_kept_than_before_even_if_nothing_goes_at_once`.
