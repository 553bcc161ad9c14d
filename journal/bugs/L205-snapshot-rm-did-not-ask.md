# L205: `snapshot rm` destroyed the last copy without asking

- **Found by** an independent test of space.
- **How it showed.** It exited 0 with no `--yes` after a purge that was waiting.
- **Cause.** Only trimmed bytes counted as held back.
- **Fix.** All of a file counts once it is being purged.
- **Cost.** None.
- **Test.** `a_snapshot_holds_back_all_of_a_file_whose_purge_is_waiting`.
