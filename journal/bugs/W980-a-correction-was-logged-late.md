# W980: A correction of the clocks was logged up to 30 s late

- **Found by** a story, once other changes had shifted its timing.
- **How it showed.** Every clock was 160 s ahead and was put right. A window that ended 12 s later lacked the records that had been stamped ahead, and the next window had them.
- **Cause.** Such records count as appended by the first entry after the time went back. A secured cluster logs a new signing key at once, but an idle open one logged nothing until its uptime was next due.
- **Fix.** The leader logs an entry whenever the time has gone back.
- **Test.** `a_step_forward_of_every_clock_can_be_undone_though_it_has_lasted_longer_than_its_size`.
- **Cost.** One entry for each correction.
