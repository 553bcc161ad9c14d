# L1374: A follower with `--since` skipped what retention took from a new file

**Found by** an independent test of directories and consumers.

**How it showed.** A file was made and trimmed while `tail -f --since 1h` was paused. It gave 4,050 of 6,000 records, and went on.

**Cause.** The new file was opened at the time, and a start at a time passes earlier trims.

**Fix, and its cost.** A file that comes after the first look is checked as a window is, and stops the read with `WindowTrimmed`. That costs one call for each such file.

**Test.** `a_new_file_that_is_trimmed_before_it_is_found_stops_every_reader`.
