# H831: Whole windows failed after `trim --age`, around the finalizing

- **Found by** a test of the fix for [W323](W323-silent-windows.md).
- **How it showed.** A window that had lost nothing got `WindowTrimmed`, though the guide said that a trim to a time keeps an earlier record.
- **Cause.** Only the library's trim to a time kept one. And a file that had been trimmed before the finalizing went on counting as trimmed up to that moment, whatever later trims showed.
- **Fix.** At level 1, `trim --age` goes no further than the library's trim. At level 2, the time of a trimmed chunk in an exclusive lease stands for every earlier trim too.
- **Test.** `a_trim_after_the_finalizing_also_dates_the_earlier_trims_of_a_narrow_file` and `test_a_trim_by_age_stops_no_later_window_before_the_upgrade_is_finalized`.
- **Cost.** Until the finalizing, `trim --age` may keep one chunk that is wholly older than the age. With `--size`, or under a retention rule, nothing is kept, and such a window still fails.
